# An export took a failed copy for done

**Found by** a reviewer, which was a model, with a scripted S3.

**How it showed.** S3 answered one copy with the status 200 and an error. `export --replace` reported success, the chunk read as fill, and both the old store and the gathered one were gone. Separately, no export or mirror worked with a key that may list only its own prefix, since S3 then denies a missing key.

**Cause.** The nodes' client had been checked against S3's reference, and Python's had not. obstore takes almost any 200 for a copy, a gateway's page for an object or for an empty listing, and any 404 for a missing key.

**Fix.** We went through all that deletes or overwrites.

| What goes | It went by | It now needs |
| --- | --- | --- |
| The old store in S3 | The end of the gathering | Each chunk that was put or read there is seen again, with its size. |
| The gathered chunks | One listing of them, and the copies' statuses | Each copy shows a new tag or its source's, and the target then has each chunk. The list is the export's own record. |
| Objects at a target that has no metadata | An empty listing, after which a second one was deleted whole | The mark of an unfinished export. Without one nothing is deleted. |
| Old chunks where the new store has fill | One listing | A second listing, before the metadata is put. |
| A file or store that is replaced without `--replace` | The status 404 of a request without a body | The store's own `NoSuchKey`, in each of three checks. |
| A directory that may hold a backup | `os.walk` and `lexists`, which take any error for nothing | An error stops the export. |
| The tip of an Icechunk repository that seemed not to exist | One read | Its files are only ever created, on condition that they are missing. |
| A mirror's chunks and documents | Its ledger, and a snapshot of the cluster | The same. The chunks of a removed array are listed twice. |
| A claim, and the ledger | Conditional puts | The same, and a first claim checks that the server refuses two puts with false conditions. |

A denied read counts as missing only if a listing lacks the key, as on the nodes. An empty listing is asked for twice.

**Cost.** Two requests without a body for each copied chunk, and one or two listings for each export. A missing object takes two requests where it took one. A server that ignores conditions is refused, where it was used unfenced.

**Left.** Icechunk has its own client, which needs the right to list the bucket. A put without a receipt is an error here, where the nodes try again.

**Tests.** `tests/python/test_bucket_answers.py` has the nodes' cases, and gives a wrong answer to each request of a replacement in turn.
