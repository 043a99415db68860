# A gateway's page was taken for a damaged object

**Found** on 0.3.0 by a tester, which was a model (`disks/gateway_page_is_taken_for_data_loss`).

**How it showed.** While a gateway answered everything with its own page and HTTP 200, reads raised `DataLoss`.

**Cause.** Any 200 counted as the object, and as the pulse by which a node knows its archive.

**Fix.** A plain 200 to a request for a range needs an ETag, and the pulse must be empty.

**Cost.** None.

**Test.** `ScriptedS3.AGatewaysPageIsNotTakenForTheObject`.
