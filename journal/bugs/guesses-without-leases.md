# Without leases, large guesses were wasted and gave false advice

**Found by** an existing test, once leases were off by default: `test_status_suggests_no_layout_for_sweeps_of_a_few_steps_at_a_time`.

**How it showed.** `status` suggested a second layout for a sweep of two steps at a time, in 25 of 25 runs. With leases it did so in none.

**Cause.** A reader that misses its pattern guesses a larger box, and a node took that guess for a read of a long series. A read is cut out of such a box only under a lease, so those
guesses were also of no use.

**Fix.** The advice ignores guesses, and a client makes no such guess if its cluster has no leases. A box that wandered for 60 reads of 128 bytes then fetched 84 KB ahead instead of 611 KB.

**Tests.** The one above, and `EnclosesNoneForAReaderThatCouldNotUseIt`.
