# Six admitted gaps in access control

The manual of 0.7.0 admitted these. Each was looked at again. One is fixed, one stays open as a bug, and for the others no
change would be right. The remedies below were reasoned through, and only the first was built.

**A rename changed who may read snapshots.** Fixed in the direction that does harm: a snapshot now takes the right to
both names, so [a rename discloses no past](bugs/replies-told-too-much.md). A rename out of a user's rights still closes
the snapshots too. That is how one takes back what was published by mistake.

**Any reader with a token can end a served address for everybody.** This stays open. The reader takes a step that is
still to be written, and gets fill. The model's write then gives that cell a second value, so the address must end for
that reader. It ends for the others only because the log keeps one set of marks.

| Remedy | Why not |
| --- | --- |
| Refuse such steps, as for the public | `ncdump`, CDO and `xarray.load_dataset` read every step, so no dataset with a gap could be served at its plain address. |
| Serve the fill, and note nothing | The reader could then get two versions, which is a wrong answer in place of a refusal. |
| Marks for each user | This would work. But the marks of an array also guard its neighbours, its withdrawn steps and its old valid ranges, so each user would need all of those. The state would grow with users times arrays, and all who share the reader's token would still be one. |

No answer is wrong, `/current` gives an address that holds, and `/published` and `/window` are safe.
`test_one_users_early_read_ends_no_address_of_another` in `tests/cluster/test_serve.py` is expected to fail.

**Users that 0.6.0 added without `--read` still read everything.** The log holds them just as it holds one who was given
`--read /`, so no upgrade can tell the two apart. And the manual of 0.6.0 promised them that right. Taking it from all
would stop jobs that were set up correctly. `upwell user ls` shows who has it.

**After a revocation, a client hands over a snapshot's cells that came early.** A node sent them while the user had the
right, and they lie in that user's own process. A check in the client would bind only a user who chose to run it, and
would add a round trip to every such read. No node sends any more. A revocation that has returned is on as many disks as
any acknowledged commit.

**Caches may keep deleted public data for an hour.** That holds only for the address of one version, which a page asks
for so that caches may answer for it. Every other address makes them ask again. A server cannot recall a reply, so the
only remedy is that no cache may keep one, and then every tile of a popular map reaches the cluster.

**A checkout on Debian 12 links OpenSSL statically.** The system's own encrypts at a quarter of the speed. No update of
Debian 12 can reach a library from Debian 13, whether it is linked statically or not. Other systems, and the conda
package, link theirs dynamically. [The manual](../docs/install.md) says how to take in Debian's fixes.
