# Labels stored as characters were not compared

A tester, which was a model, found it in 0.3.0 and the work on 0.4.0 (`char_labels_are_not_compared`). With
`station(station, strlen)` from a classic netCDF file, weights went by position, and values in another order were stored
under the wrong stations.

**Cause.** The Python client took only an array of one dimension for a coordinate.

**Fix.** It takes rows of characters too, as the C++ client does, and joins them to compare them.

**Limit.** A label of which the same commit writes only some characters is not compared.

**Test.** `test_labels_of_characters_are_compared_and_matched` in `tests/python/datasets/test_label_forms.py`.
