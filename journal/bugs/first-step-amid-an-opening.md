# A first step amid an opening by OPeNDAP read as zeros

**Found by** a tester, which was a model. It polled for new cycles with R, and twice in 148 reads got zeros with no error.

**Cause.** The netCDF library asks for the `.dds` twice as it opens. If a dimension is empty only the first time, it reads every cell as 0.

**Fix.** The server's cookie has the lengths of the first answer, so it refuses the second request, and clears the cookie. To answer with the old lengths would have left a program with a lasting jar of cookies at no steps for ever.

**Test.** `test_a_first_step_amid_an_opening_by_netcdf_is_refused`.
