# What the code assumes of etcd, S3 and Linux

The simulator tests Upwell against our own idea of these three, so it cannot find a wrong idea. Each
call to them was therefore read against their source or manual. No mismatch could give wrong cells. One
could lose data, behind a broken S3 endpoint, and one could shut a cluster until an operator came.

The rows on curl and on etcd's flags describe 0.1.0. [S3 through AWS's libraries](s3-client.md) and
[installing](installing.md) say what replaced them.

## etcd

Read: the server's request checks, quota and apply code, its error table and its issues; nghttp2's
session code. The log's contract tests ran on 3.4.16 and 3.4.23, and later on Debian 13's 3.5.16.
**3.6 was read, not run:** neither Debian 12 nor conda-forge has it.

| Compared | Found |
| --- | --- |
| The quota, 2 GiB | **Mismatch.** Nothing bounded the log's bytes: 4,000 edits of a 512 KiB attribute, faster than trims or with the archive away, would fill it. The alarm outlasts restarts and refuses any put, so also the trim that would free room. In 3.4 it can refuse barriers too. Changes now wait while 256 MiB of them cannot be trimmed (`full_log_test.cpp`). |
| How a full etcd shows | **Mismatch.** It was retried in silence, as if etcd were away. It is now named, and the remedy is tested on a real one. |
| The request that raises the alarm | It may be applied and still fail. Every failed append already counts as undecided. |
| Requests of 1.5 MiB, and 128 operations | Batches are about 1 MiB, snapshots go in parts of 512 KiB, and a transaction has at most five operations. |
| A put and a delete of one key in a transaction, which is refused | A trim's deletes end below the keys that it puts. |
| Comparing a missing key's value is always false | Relied on, and tested. |
| Compaction | We read no old revision and hold no watch. Issues 17780 and 18667 need a revision of only deletes, or a read at a revision; we make neither. A trim compacts the history of *all* keys, so an etcd cannot be shared with programs that watch. |
| Error codes | `ResourceExhausted` means both full and busy. All but `InvalidArgument` and `OutOfRange` go to the next member. |
| GOAWAY, and the 2³⁰ streams of a connection | nghttp2's check before each call covers both, and a new connection follows. Not tested. |
| Flags | 3.6 renames the peers' SAN flag, and still takes the old name, which we pass. **Mismatch, left open:** 3.7's change log removes all such names. |

## S3

Read: the API reference as the SDKs carry it, and curl's issues on signing. Run against SeaweedFS and a
scripted server (`s3_test.cpp`), **not against AWS**.

| Compared | Found |
| --- | --- |
| A 200 may hold an error | **Mismatch.** Only a POST's body was read, and any XML in it passed. A PUT counted as stored on any 2xx, even a proxy's page, and journals are freed on its word. Each now needs S3's receipt, an ETag. |
| A missing key gives 403 without the right to list the bucket | **Mismatch** for a key that may list only its prefix. A lost pack looked like an I/O error, so the scrub did not mend it and compaction failed on it for good. A listing now decides. |
| Paged lists | **Mismatch.** A later page that was truncated, but had no token, started the listing again for ever. |
| Errors to retry | **Mismatch.** A body damaged on its way gives a 400, and was not sent again. |
| The wrong region gives 301 | The error now names the setting. |
| Ranges | 416 past the end and 200 for an ignored range were handled. 416 passed for success on any method, and now only on a ranged read. |
| Multipart: parts of at least 5 MiB, at most 10,000 | Parts are 16 MiB. A completion whose answer was lost is recognised. |
| curl signs the URL as given | We escape keys and sort the query. The contract test's prefix has a space, `+`, `&` and `é`. |
| Versioning and lifecycle rules | Either can undo what Upwell assumes of a delete or a read. Nothing detects them; `docs/security.md` says so. |

## Linux

Read: fsync(2), and the kernel's NFS lookup and XFS direct I/O code. NFS's answers are injected in
`shared_file_system_test.cpp`. **Nothing ran on a real NFS or Lustre.**

| Compared | Found |
| --- | --- |
| A new name is durable only once its directory is synced | **Mismatch.** A put that found its folder already made trusted the maker to have synced the folder's parent. Each node now syncs the way to a folder once. |
| A read may be short anywhere, or interrupted | **Mismatch.** One that ended within a sector passed for the end of the file, so a sound block looked damaged. |
| NFS remembers missing names until it next looks at the parent | **Mismatch.** A shard's new owner could be told for a minute that the shard's folder was lost. A miss now opens the folders above, which makes NFS look, and tries again. |
| `ESTALE` and `.nfs*` files, after another machine's delete | **Mismatch.** They failed a listing or showed in it. |
| A failed sync is reported once, and the data may be gone | The journal syncs one at a time, and never writes to that segment again. The archive drops the draft. |
| NFS may report a rename as failed after making it | The put fails, and its object is collected. |
| Direct I/O's alignment | 4 KiB suits devices with sectors up to that. Larger ones fail with an error. Where the flag is refused, the page cache is used without a word. |
| `fallocate` may be missing, or reserve nothing | A full disk then shows at the write, which is handled. `fdatasync` covers the size and the extents. |
