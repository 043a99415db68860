# Settings were dropped in silence

**Found** on 0.4.0 by a tester, which was a model, in the first two cases. The rest came from reading the code for the same mistake.

| What was typed | What happened | Now |
| --- | --- | --- |
| `sources = "A, B"` | B became a relative path that began with a space. | Spaces around each place are cut. |
| `n1.example.org` in `[hosts]`, for a machine called `n1` | The entry was ignored. | It matches. Two entries that could both mean the machine are refused. |
| A pattern, a list or an address in `[hosts]` | It was ignored. | It is refused. |
| Any other name that does not match | It was ignored. | A machine with no entry logs its own name and the entries'. |
| Places parted by spaces, semicolons or colons, or a comma inside a list's item | They were taken for other places. | They are refused. |
| A space at the end of a path or a name | It made another directory, rack or prefix. | It is refused. Cutting it would move a running cluster to another directory. |
| `[hosts]` in the file of a cluster from `up` | `up` deleted it when it saved a flag. | It is kept. |
| Another `shards` than the cluster has | It was ignored. | The node logs that it has no effect. |

**Tests.** `tests/unit/config/config_file_test.cpp`.
