# An overtaken writer left an old chunk in S3

**Found by** the model that designed [the claims](../claiming-a-destination.md), which left it open.

**How it showed.** A mirror was paused amid a put, and another machine took over and wrote newer cells. The put then landed, and the first mirror was killed before it could say so.

**Cause.** A put replaced whatever was there.

**Fix.** The writer looks up the object's tag, then checks its claim, and puts only on condition of that tag. After a conflict it does the same again, so only the claim's holder goes on.

**Cost.** One more small request for each chunk and document. On a very busy machine, in turn with 0.5.0 and against a local server, an export of 300 chunks took 3.2 to 3.9 s in place of 2.6 to 3.0, and one of two chunks 0.30 to 0.51 s in place of 0.14 to 0.18. That includes the claim.

**Left.** A late deletion or copy has no condition. Nor does the condition stop a late put of a chunk that the rival found right and left alone, because its cells had meanwhile been changed back.

**Tried for the rest.** A request that is signed before the claim is checked, and expires before a rival may take over, would be fenced by the server's clock. A prototype sent such requests, good for 3 s, to SeaweedFS:

| Request | Paused | Outcome |
| --- | --- | --- |
| A put or a deletion | For 6 s, before it is sent | 403, and the object stays |
| A conditional put of 2 MiB | For 35 s, amid its body | 200, and the object is replaced |

The server judges the time only as a request begins, so the failing case would stay. It would also take an HTTP client of our own, clocks that agree within seconds, a request for each deleted chunk, and copies that pass through the client. It was not adopted.

**Other fences.** None of these was run.

| Option | Why not |
| --- | --- |
| The rival spoils the condition, with other bytes for the same cells | A tag is a digest of the bytes, so each later put would need unique bytes, and no key could ever be deleted again. It stops no deletion. |
| Each put is an upload in parts, which the rival aborts | It is a true fence for puts and copies, at three requests each, but stops no deletion. obstore cannot list uploads. |
| A condition on each deletion | obstore has none. It would pass if the rival had left the chunk alone. |
| Keys that only one holder uses | Zarr fixes each chunk's key. Icechunk has such keys, and is safe. |
| No takeover from another machine without a person's word | It is safe, but stops each mirror or export whose container is started again. |

So S3 cannot refuse a late deletion, and nobody can tell a dead holder from a paused one. Whatever a rival compares, the request may land just afterwards. It can only be undone.

**Undoing it.** A mirror announces each key before it changes it, in an object of its own, and takes that back once the answer has come under its claim. Its threads share these puts.
Every later update compares the keys that stand announced, and an idle follower does so each minute. They are forgotten once their process is seen to have ended, or by `--recheck`.
To announce a whole update in the ledger would take no requests, but after a crash amid a first copy every update would then compare all chunks.
It costs up to one small put for each chunk, and a listing and a deletion for each update. That was not timed.

**An export** has no later update. It announces its writes too, with their conditions. If a holder that may still live has left any, the next export checks that none could change the store: each put's condition must fail, and each deletion must find nothing.
It then compares all chunks, checks again, and only then puts the metadata. Otherwise it refuses until a person has deleted that holder's list. After an ordinary crash amid puts of cells that have not changed, it goes on by itself. A late copy finds its source gone.

**In a directory** there is a fence. Each write is a rename into or out of a folder of the holder's own, which a rival removes first.

**A netCDF file** was uploaded without a condition, so the whole file of an overtaken export could replace its successor's. One of up to 5 MiB is now a conditional put. S3 also takes a condition on the completion of an upload in parts,
but obstore 0.12 cannot send one, and a single put of a large file would have to fit its time limit and 5 GiB. Such an upload changes nothing before its last part, so the export checks its claim and announces it just then.
One that was paused earlier is fenced. If it stops after that point, the next export refuses until a person has deleted the list, as for a store. If it has just put the very bytes on which a late put's condition rests, it puts them again with a zero at the end, which readers ignore. It used to refuse then too.

**Pinning.** We had rejected spoiling a put's condition, since every later put would need unique bytes. That was wrong: puts are announced with their conditions, so only those few objects matter, and only while their list stands.
A mirror now gives each such object other bytes that read alike, if it has the announced tag. A Blosc frame names its own compressor and shuffle, a zstd frame may have a checksum, and a document may end with spaces. A chunk that a late put would create is stored as fill.
An update repeats until it has compared those objects between two looks that found the same tags. That costs a few requests for each announced key in each update, and `--recheck` ends it.

**Fill in place of a deletion.** obstore sends no condition with a deletion. So where a step is overwritten with fill or is withdrawn, a mirror to S3 now puts a chunk of fill, which has a condition and can be pinned. A restart, which withdraws steps and soon writes them again, was the likeliest way to meet a late deletion.
Such a chunk takes few bytes, and stays until its array goes or `--recheck` deletes it.

**Still open.** The chunks of dropped steps and of deleted or replaced arrays are still deleted, or the copy would grow for ever, and so are those that a recheck finds empty. If such a request lands late, and its key has got cells again, that chunk reads as fill until the next update.
To refuse as an export does would not help. The mirror is public already, so the request would spoil it all the same, and no update would then mend it.

**Tests.** `tests/python/test_buckets.py` holds up each request of an update or an export in turn, and `test_overtaken_mirror.py` does so in a directory. `test_bucket_answers.py` lets a put land after the last update. Its `test_a_late_deletion_of_a_replaced_array_spoils_no_mirror` is expected to fail.
