# Unwritten cells read as the offset where packing used the spare count

**Found by** a tester, which was a model. [The first fix](lazy-dates-packing-and-streams.md) left it, and its test asserted the wrong answer.

**How it showed.** Packed values without a `_FillValue` that reach -32768, as the usual formula makes them, read as a plausible 280 K after a resize.

**Cause.** Only that one count was tried as the marker. Without one, the fill was zero.

**Fix.** The counts get a type that is twice as wide, with its marker. An append may still repeat the encoding that was first asked for.

**Not chosen.** The first try took an unused count nearby, and a tester showed that it refused the next file that had this count. Masking unwritten steps on reading would have to be done in every reader.

**Cost.** Such cells take twice the memory, also in exports. xarray unpacks 32-bit counts to float64, so the last digits may differ from the file's float32.

**Tests.** `test_unwritten_packed_cells_are_missing`, which no longer excuses the case, and the two after it in `tests/python/datasets/test_lazy_values.py`.
