# An archive in `~/archive` went to a folder named `~`

A tester, which was a model, found it in 0.3.0 (`tools/settings_tilde_becomes_a_folder`).

**Cause.** A path that no shell had seen was taken as it was.

**Fix.** `~/` stands for the home directory, and other paths that only a shell would expand are refused.

**Tests.** Both in `tests/python/arrays/test_local.py`.
