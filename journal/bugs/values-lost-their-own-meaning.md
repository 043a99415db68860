# Writes ignored what their values said of themselves

**Found** as leads by testers and developers, which were models. One script reproduced all of them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Days since 2028 were assigned under days since 2027. | Undecoded times were compared as numbers. | They are decoded if the stored coordinate counts otherwise. |
| `Group.append` and assignments stored "land" as "sea". | Only `to_upwell` compared flags. | `Values` refuses other flags. |
| `a[:] = dataset.a` turned 280 K into 420 K. | A handle stores counts, and xarray had unpacked them. | It refuses a value that says that it has, or had, a packing, unless it still has the array's. |
| An append of only missing text stored "". | Values without a type were replaced before they got the marker. | They get it. |
| A masked attribute lost its mask. | NumPy drops it. | It is refused. |

**Leads that were no bugs.** `mode="a"` with other bounds is refused. `region="auto"` and `upsert` round a label as a packed coordinate would store it, which is how the labels that were first written find their places.
`mode="w"` may give an inner group its own index, as a nest needs, and it is xarray that then refuses the tree. `reduce` masks as xarray does with `_Unsigned` and with big-endian markers.
Its `max` of CF nanoseconds is a float, as every result that may be missing is.

**Tests.** `tests/python/datasets/test_given_meanings.py`.
