# An append that widens an array ends its served address

**Found by** a tester, which was a model. It is still open.

**How it shows.** Two daily files have their own packings. After the second is appended, `/dap/NAME` and `/zarr/NAME` answer 410, even if nobody has read them. `/current` gives an address that works, and no client gets a wrong cell.

**Cause.** The append replaces the array by an unpacked copy, and the log ends a name at any replacement.

**What was weighed.** None of these was built. The copy could inherit the name's age and the marks of the served steps, by a new edit. That is right only where the served type and attributes stay the same, which the log cannot judge, so an open client's safety would rest on the writer's word. An import that unpacks from the first day would need no copy, but doubles the size of feeds whose packing never changes.

**Test.** `test_an_address_outlasts_an_append_that_unpacks_a_variable` is expected to fail.
