# Open: the server refuses clients that have read nothing

The manual admits all three. They follow from one fact: no request of Zarr or OPeNDAP says which opening it belongs to. So a new client's request is the same as that of one which holds older cells, and the server must refuse both or neither.
The remedies were only reasoned through, and none was built.

| What is refused | Remedy | Why not |
| --- | --- | --- |
| After `recover`, every plain address, even of a new name | Serve the names that were made since | The lost part of the log may have made and served that very name, as when a forecast is run again. [Other ways](served-reads.md#a-recovery-forgot-what-was-served) fail too. |
| | Redirect to the new address | zarr-python asks for each key at the address that it was given, so old clients would be redirected too. |
| While etcd is full, a first opening or read of new steps | Answer, and tell the log later | The server may die first, or a writer may get room first. The cell then has two values. |
| | Let only the opening pass | Its client reads the times next. |
| After an overwrite of a published step that the public has read, the address, for all | Marks of the public's own | The address would still end for the public, and for callers with a token once one of them has opened it. |

`/current` gives an address that holds, and `/edr` and `/tiles` need none.

**Tests.** These are expected to fail: `test_a_name_made_after_a_recovery_has_its_plain_address` in `tests/cluster/test_serve.py`, `test_an_address_opens_while_etcd_is_full` in `test_etcd_limits.py`, and the last of `tests/python/serving/test_known_issues.py`.
