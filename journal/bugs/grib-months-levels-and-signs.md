# GRIB's months, levels and members got wrong labels

A tester, which was a model, found these by reading the standard beside the code. Its scripts are `testers/connectors/grib_*`. All were in 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A seasonal forecast's monthly means ended on 31 January, 2 March and 28 September. | ecCodes converts a month to 30 days. | `grib_steps.py` adds months and years by the calendar, in both editions. The end that a message states was not used, since many writers leave it unset. |
| The layer from 500 to 1000 hPa had the units Pa, and a surface of vorticity was a billion times too large. | ecCodes scales some levels, but names the coded units. | The units follow from the ratio of the coded value to the level, for every type of surface. The values stay those of cfgrib. |
| Depths of 0.494 and 1.541 m got the bottoms 0 and 2 m. | `bottomLevel` of a single level is that level, rounded. | A message without a second surface has no bottom. An append ignores such a stored bottom. |
| A field of no member, or of the opposite perturbation, was appended to member 3. | Members were compared only if the new fields had any, and by number alone. | Both are refused. The sign is kept in an attribute. Making it part of a field's kind would have split ensembles that number their pairs apart. |

The last four tests of `test_grib.py` failed before the fixes. The import reads a few more keys of each message, which was not timed.
