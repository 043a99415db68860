# Open: refusals and status name hidden arrays

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** A user who may read only `public` learns names, lengths and source paths of arrays that it may
not list.

Three ways: `upwell status` quotes a failed read of a private attached array, with its file's
path; a refusal on an open handle gives the private name that the array was renamed to; and the
refusal of a dimension's length names a private sibling and its length. `status` hides such
names in sweeps and advice. docs/security.md, "Users": --read lets a user list only that group.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/refusals_and_status_name_hidden_arrays.py`, expected to fail.
