# Refusals of S3 were called data loss, and ended backups

**Found** on 0.4.0 by a tester, which was a model, with a mock of S3. None of this was tried against AWS.

| What happened | Cause | Fix |
| --- | --- | --- |
| Throttling with status 400, an expired token or a bare 403 on packs gave `DataLoss`, and `upwell lost` offered to drop the chunks. | Any unknown answer was an I/O error, and one that repeats while other objects can be read counts as a bad sector. | A read of S3 fails with `Unavailable`, unless S3 says that the object is missing or in cold storage. |
| A backup gave up after under 2 s of `SlowDown`. | AWS's client tries six times in about a second. Nodes try again by themselves, but commands did not. | Commands try each request for 30 s. |
| A bucket with Object Lock took no upload. | It demands a checksum header. | Every upload has `Content-MD5`. |

The first mistake was made in three more places. `AccessDenied` on an attached file was listed as a loss. A success that held less than the range passed for an object that was cut. And in a directory
every error of a read counted as damage, even lost rights or an expired ticket. Now only errors of the medium do.

A second tester found two more. A web server's page with an `ETag`, or its page for a 416, passed for a damaged object, so an answer in HTML now counts only as a 206.
And an attached local file that the nodes had no right to open gave `DataLoss`. It is now `Unavailable`.

That rule was too narrow: a proxy's 416 in plain text, or with no body, still passed for the end of an object, which then looked cut. A 416 now counts only with proof: a `Content-Range`
whose size lies at or before the range, or, without that header, S3's `InvalidRange`. The mock in `tests/faults` had sent a bare 416, which S3 does not, and now sends the error.

A longer list of passing errors would have fixed the tester's case alone, so the list only decides what is tried again at once.

`x-amz-checksum-sha256` would cost nothing, since the body's SHA-256 is signed already. But an upload in parts must then announce it and list it again at its end, and
we could not check that other servers accept that. MD5 is one more pass over each upload, off the deciding thread. It was not measured.

**Tests.** `tests/unit/host/s3_test.cpp`, and `DirectoryArchive.OnlyAnErrorOfTheObjectItselfCountsAsDamage`.
