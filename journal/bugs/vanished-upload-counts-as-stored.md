# An upload that had vanished counted as stored

**Found** by a tester, which was a model, by reading. It was shown only on a scripted S3.

**How it showed.** The upload in parts of an object over 16 MiB was aborted by the store. If it was to replace a damaged object, the put succeeded, so a node or a backup took that object for mended.

**Cause.** A completion whose answer was lost looks the same, and the client told them apart by whether the name existed.

**Fix.** It reads the object back and compares it, in that case only.

**Test.** `ScriptedS3.AnUploadThatHasGoneCountsOnlyIfTheObjectHasItsBytes`.
