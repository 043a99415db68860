# A combiner that can stage nowhere has healthy nodes put in quarantine

**Found by** a model, which restored `NoRankGoesAlone.WhenOnlyItsCombinerCannotStage`. That story had been replaced by an easier one. **This bug is open.**

**How it shows.** One node's connections for staging others' writes hang, while all else works. The step takes 4.8 s, or 5.5 s as a collective write, against a limit of 4 s. No rank goes alone, and no cell is wrong.

**Cause.** A combiner stages through a client of its own, which complains of silent nodes as any client does. Where the nodes have few clients, that one voice puts both of its peers in quarantine.
The sick node then gains their shards. Its own acknowledgement restarts its 3 s of patience, and the ranks of those nodes turn to it and wait anew.

| Option | Outcome |
| --- | --- |
| Count the patience from the start of the staging | Built. It met the limit for single writes, but the collective one still took 5.5 s. It would also send more ranks elsewhere on full links, so it was dropped. |
| A combiner never complains | Not built. Its complaint is what ends a lasting cut between two members of a small cluster, which would then cost every step 3 s. |
| A combiner that has given up refuses batches until a probe gets through, and then need not complain | Not tried. It seems the right one. |

**Test.** The story is expected to miss its 4 s, and must keep 7 s.
