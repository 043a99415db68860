# An old handle stored values by outdated attributes

**Found by** testers, which were models (`core/assignment_compares_an_outdated_packing`, and leads in their notes).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After another client had repacked an array, 10.0 was stored as 1.0. | The value's packing was compared once, with the handle's cached attributes. | Each attempt compares it, and the attributes that it read are a condition of the commit. |
| Masked cells were written as zero, though the array had got a `missing_value`, from another client or in the same transaction. | The same. | The same. Attributes that the transaction sets count for all of its writes. |
| NumPy's dates were stored as raw numbers in a coordinate that counts hours. | NumPy's assignment casts them. | They are refused, as in an append. |
| A transaction's resize of an array followed later changes of a 0-d length. | It was not copied. | It is. |

A condition on the attributes that a part sets itself would fail for every part but the first, so there is none.

**Cost.** Values without masks, packing, flags or units of time get no condition and no round trip. The others add one edit, and a part asks for the attributes first, since a ticket cannot be built again. This was not timed.

An append [got the same condition later](cells-changed-on-their-way-in.md).

**Tests.** The last five of `tests/python/test_given_meanings.py`.
