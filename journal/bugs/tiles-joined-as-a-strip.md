# The files of NEMO's ranks were joined as a strip

Six files that tiled a grid of 9 × 14 as three rows of two became a grid of 3 × 42 with `--dim x`, and no error.
A series is joined along one dimension, and NEMO's `x` and `y` have no coordinates, so nothing showed that
the files were no series. `attach` and `--append` did the same.

An import now puts each set of tiles together first, by the `DOMAIN_*` attributes. `attach` and an append
refuse files of different ranks that have not been put together. `tests/python/files/test_ranks.py` has the cases.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Which files are one set? | Those with the same variables, and the same values off the grid | Names such as `_0007.nc` are only a habit. |
| Is a gap land, or a lost file? | Land only if there are as many files as `DOMAIN_number_total` | A lost file would become fill in silence. |
| Halos | Left out, unless they run round the whole grid | At first any halo that reached the grid's edge was kept. A seeded test found that it may be a thin neighbour's. |

The tests write their own tiles, with the attributes that NEMO's and XIOS's sources write. No real run's files were at hand.
Each block of an import opens all the files that it touches, so thousands of ranks will be slow. That was not measured.
