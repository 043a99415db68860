# Adapted scripts

The scripts are in `journal/testers/adapted` of commit `5317a989`.

The originals stop with an error of their own, since they wait for what the fixes removed. Each docstring says what was changed.

| Script | Outcome |
| --- | --- |
| `snapshot_of_one_machine…` | No answer without the late machine, and the newest cells with it. |
| `paused_notaries_declared_dead…` | 8 right reads of 8. |
| `stand_in_with_an_old_disk…` | As the first, also with `later`. |

**Why the last one failed a write** with "shard 0 does not have two working nodes". Its set-up leaves etcd one member and a stand-in, which no node can reach.
A node reads batches from etcd only if two members agree on them. If the paused machine had the committer, node 1 can append its own election, but node 3 cannot read it, and is expelled.
That is the known wait of a member that fails while another is half replaced. The cause is from the nodes' logs and the code. With node 1 as the committer from the start, the write succeeded in 4 runs of 4.
