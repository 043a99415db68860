# Any node can serve: one list of holders

## The problem

In 0.2.0 a chunk was warm on one node only. Helpers served only crowds at one step, found by two detectors that
counted readers, so a popular region whose readers were at different steps stayed on its owner. The second member
was asked only when the owner was silent, and was then cold.

## The design

[The protocol](../docs/protocol.md#holders) has the rules. These were the choices.

- **A helper follows the log.** In 0.2.0 it had a cache and a read path of its own, and compared versions chunk by
  chunk with the owner. Every node already keeps all unarchived commits, so a helper can list a shard as a member
  does. Its copies then share the main cache and its policy, instead of a sixteenth of the memory.
- **A holder never waits for another node's archive.** It sends the reader to the owner instead. That keeps the
  owner's fair shares and deadlines in force, and loads each block once.
- **All that a read wants of one shard goes to one holder**, picked by its first tile there. Picking for each chunk
  turned one map into as many requests as it has tiles.
- **Blocks are mirrored, not images.** They are compressed and check themselves, so the copy needs no freshness,
  and costs the owner no memory and no decoding.
