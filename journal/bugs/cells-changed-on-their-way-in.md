# Three writes stored cells that read as other values

The first two were **found by** a tester, which was a model. The third was left open by [an earlier fix](values-met-outdated-attributes.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `to_upwell` rounded kelvins and pascals to another file's packing, by up to half a step. | The check allowed a millionth of the value and of the offset, which is more than half a step wherever the offset is 250,000 steps. | It allows only what unpacking itself may round, in the coarsest float type on the way. |
| A NaN among `_Unsigned` bytes read back as 1.02. | Their only marker was the `missing_value` -1, which xarray compares with 255. | That is no marker for new cells. `to_upwell` is refused, and an import widens the array. |
| An append to a handle could store counts under a packing that had changed since they were compared. | It set no condition on the attributes, as an assignment does. | It sets the same one. |

**Cost.** Values that missed a file's packing by less than a millionth, and by more than their type's rounding, are now refused where they were rounded.

**Tests.** The last three of `tests/python/test_conversion.py`.
