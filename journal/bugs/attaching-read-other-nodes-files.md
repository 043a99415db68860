# A user could attach other nodes' journals

A tester, which was a model, found it in 0.7.0 (`review/attach_right_reads_other_nodes_journals`). The setting `sources`
named a home folder, which also held the directory of `upwell up`. A user who might attach from there read any array's
cells out of the journals. The same way led to etcd's files, to backups, and to the tokens of other users and clusters.

**Cause.** Each node barred only the places that its own settings name.

**Fix.** Nodes recognise Upwell's files by what they are, after following links. A file is refused if its name is one
that Upwell gives to a pack, a recovery point, a manifest, a journal, a cache, etcd's data, a log of `upwell up`, a token
or a key. That takes no request, so it also holds in buckets. It holds for copies too, and for an archive whose `shards`
is a link to another disk. In addition, everything below the directory of a node or a member of etcd is refused, such as
a core dump. A mark of such a directory counts only if it belongs to the nodes' user or to the folder's owner, so that
nobody can close `/scratch` by leaving one there.

**What was not chosen.** Barring every folder that has an archive's marker would cost a request for each prefix in a
bucket. It would also bar other files beside a backup, which Upwell promises to leave alone.

**Cost.** Each read of an attached file in a directory looks for two names in each folder above it. A user's file that
is called `token` or `key.pem` cannot be attached. The names in an archive can still be listed, but they are only
numbers. A node's log that an operator sends to a file of another name is not recognised.

**Tests.** `Sources.NoFileOfAnyClusterOrBackupCanBeRead` in `host_test`. And
`test_no_file_that_a_cluster_or_a_backup_keeps_can_be_attached` in `tests/cluster/test_access.py` tries every file that a
real cluster and its backup have left, so a new kind of file cannot be forgotten.
