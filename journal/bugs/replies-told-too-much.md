# Refusals, the status and the server told users too much

Testers, which were models, found the first four in 0.7.0. The rest came from reading every reply that a user can get.

| What showed | Cause | Fix |
| --- | --- | --- |
| A refused append named a hidden array of the run (`operator/refusal_names_an_array_that_the_user_may_not_list`). | The log grows late arrays for the user, and then judges those too. | A verdict about an array that the author may not see loses its text (`ToldTo`). |
| A token was printed if it was given as `credentials`, or its file as `--config`. | Both errors quoted their input. | A missing path that holds 64 hexadecimal digits is not quoted, nor a line that is no setting or table. |
| A node that was cut off gave a revoked user the status. | The status was exempt, so that it would work in a failure. | A user's status waits for the notaries, as a read does. Roles' tokens cannot be revoked, so theirs does not. |
| With a token, `upwell serve` showed `group/.hidden`. It also showed the view of a snapshot whose group had been renamed out of reach. | Only a dot at the very start was checked. An open view was kept as long as its group was listed, and a group that has moved is listed without its attributes. | The session of a caller filters every listing, and refuses a group that has moved. |
| Any writer could learn the name of every array, by a condition on a guessed id. | Conditions needed no right, and their refusals name the array. | The committer turns a change away that names an array which its author may not see. |
| The status named groups whose history had made room. | It did not ask for rights. | It does. |
| After `secret/x` was renamed to `public/x`, the readers of `public` could list it under its old name in older snapshots, and read the cells that it had there. | Only the present name counted. | In a snapshot, both names count. |

No verdict of the log has changed, so none of this needs a level.

**What was not chosen.** One filter could search every refusal for the names of hidden arrays. But a user could then give
a dimension a guessed name, and learn from the filter whether such an array exists.

**Cost.** While a node cannot confirm that it is current, a user's `upwell status` calls it unreachable. The map of the
cluster is still given, since a client needs it to get round that node, and it is from before the revocation. A server
still gives a caller the metadata of a view that it has open, if only a part of that group has moved. The nodes refuse
the cells.

**Tests.** `HiddenNames` in `log_test`, `ReachOfHistory` in `node_test`, and `Tokens.AConditionOnAGuessedIdTellsNoName`,
`Tokens.ARenameOpensNoEarlierSnapshot` and `Revocation.HoldsOnANodeThatIsCutOffFromTheLog` among the scenarios.
`Secrets.AreNotRepeatedWhenGivenInPlaceOfTheirDirectory`, `ConfigFile.DoesNotRepeatASecretThatIsGivenInItsPlace`, and
the tests of hidden names and of an open view in `tests/cluster/test_serve.py`.
