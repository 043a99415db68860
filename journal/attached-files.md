# An attached file is a chunk's base of last resort

## The problem

Users have petabytes of Zarr and netCDF that they will not copy. The nodes have to read those files in place,
through the same tiers, and keep the five promises over bytes that somebody else may change at any time.
[The client's half](attach-scan.md) is about getting the same values as an import.

## Where the source comes in

A recipe already chose a base for each chunk: a cached image, an archived one, or fill. The source takes the
place of fill, with version zero. Freshness, leases, snapshots, layouts and reductions needed no change.

That holds only if a chunk's base never changes once it can be read. An append to a chunk that is half full
would change it, under images that are cached or archived with fill in their tails.

| Option | Verdict |
| --- | --- |
| A new kind of piece, which names a file and holds no cells | It would reach into staging, the journal, handoff and repair. |
| Force chunks of one step | A source chunk of 24 steps would be decoded 24 times. |
| Attach from the next whole chunk, and write the steps before it | Chosen. It copies less than one chunk's steps, and nothing when files are aligned. |

A node builds its chunk from all the source chunks that overlap it. One piece of code thus serves files of 28
and 31 steps, files with different chunks, netCDF-3's records and Zarr's shards.

## Where the manifest lives

| Option | Verdict |
| --- | --- |
| A hidden array, as second layouts are | Backup and repair would come free, but write-back on one shard would wait for reads from another. |
| Rows in each shard's index | Attaching would cost a commit for each chunk. |
| Pages in the archive, named for the array | Chosen. Ids are never reused, so collection races with nothing. |

The top page is a list of full subtrees, like the digits of a counter. An append reads nothing and leaves no
garbage, and the catalog holds at most 31 links for each factor of 32.

## Pinning a store that nobody has listed

This was 0.2.0's way, and [stamps and checksums](changed-sources.md) have replaced it.

Attaching Zarr must take under a second, so there is no list of its chunks to compare with. The pin is a time
instead, and the stamp is `ctime`, since `rsync -a`, `cp -p` and `mv` all keep `mtime`.

A missing chunk is the hard case, because Zarr leaves out chunks of fill. In a directory, the nearest folder
that exists shows whether it has lost an entry since the pin. S3 has no such thing.

| For S3 | Verdict |
| --- | --- |
| Missing means fill | A deleted chunk gives wrong values. |
| Missing means an error | zarr-python omits empty chunks by default, so ordinary stores would fail. |
| List in the background | A chunk that is deleted before the listing reaches it would read as fill for good. |
| List while attaching, 64 ranges at a time | Chosen. It has no hole, but its time grows with the number of objects. |

## Wrong guesses

- The folders were first checked in a second call, after the read. The simulator found a source that was away
  for the read and back for the check, so a chunk read as fill. One call now walks down from the store's folder
  by open handles.
- Manifests were first put like any object. The simulator sent one to a copy of the archive. They are now
  confirmed beside a later pulse, as packs are.
- With `ctime` in the pin, a `chmod` broke an array for good, and attaching again lost the writes on top. Trusting
  `mtime` alone would miss a rewrite that restores it. So the strict check stays, and `--refresh` records one
  time before which only size and `mtime` count.

## What remains

- On a file server, `ctime` comes from the server's clock and the pin from a node's. If the server is behind, a
  Zarr chunk that is rewritten within that lag of attaching passes.
- A subfolder of older chunks that is moved into a store, and then gains or loses an entry, passes too.
- A multipart upload is stamped when it begins, so one that began before the store's newest object and ends
  after attaching passes.
- Damage under a codec that has no checksum is found only if it breaks the decoding.

None of these alternatives was built and timed, since they were ruled out on correctness.
