# GRIB's spread was joined to its mean

**Found** by a tester, which was a model.

**How it showed.** An ensemble's spread in GRIB 1 was appended to its mean, and an analysis error in GRIB 2 to the analysis. One variable then held 280 K and 0.5 K.

**Cause.** Such products share their parameter's name and number. The kind of a field heeded neither `marsType` nor `typeOfGeneratingProcess`.

**Fix.** A kind has a product, which is stored in `GRIB_product`. Analyses and forecasts are one product. It is not part of `GRIB_variant`, since a dataset of means that 0.5.0 imported would then have refused
its own next file. Such a dataset does not say what it holds, so it takes more fields only once its owner has set the attribute.

At first it still took plain fields, since refusing stops every such dataset for a rare mistake. But nothing that 0.5.0 stored tells a mean from them, and the refusal loses nothing and names the one attribute that ends it.

**Test.** `test_a_spread_or_an_error_is_not_joined_to_its_field` and the two after it. No real file of these kinds was tried.
