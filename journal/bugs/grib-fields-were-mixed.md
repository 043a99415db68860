# GRIB's levels, layers, spans and frames were mixed up

**Found** in 0.5.0 by a tester, which was a model.

**How it showed.** An appended file with its messages in another order gave t at 850 hPa the label 250. The soil layer down to 2 m was appended to that down to 0.1 m. Along `valid_time`, sums over 6 and
18 hours looked the same. Winds along a Lambert grid's axes were joined to true east winds. 962.5 hPa became 962.

**Cause.** The dataset did not store all that tells fields apart, and an append numbered its coordinates without looking at the stored ones. ecCodes cuts pressures to whole hPa.

**Fix.** Layers always get their bottoms, and sums along `valid_time` their lengths. The frame of a vector's parts, and the codes of a type of level that has no name, belong to a field's kind. Pressures are worked out from their
scaled values. An append takes each coordinate's name from the stored variable, and refuses other levels, members, parameters or frames.

Comparing the frame of every field would have split a temperature for a flag that says nothing about it. So only parameters whose names speak of a direction count, and only on grids whose axes are turned.
A coordinate `time` along `valid_time` was the other way to keep spans, but the variables of one valid time may come from different forecasts.

**Cost.** An append of another level or member, which gave that label a time axis, is refused. A dataset from 0.5.0 gains no bottoms or spans, so appends to it cannot be checked for those.

**Tests.** `tests/python/files/test_grib.py`.
