# The last copy of a pack that gave errors was evicted

**Found** on 0.7.0 by a tester, which was a model (`archive/last_copy_of_packs_that_give_500_is_evicted`, `archive/one_listed_but_missing_pack_is_never_mended`).

**How it showed.** Two packs of a set gave 500 for good. The scrub passed over them, `status` said safe, and an eviction dropped their cells. One pack that was listed but never found was not even read through its parity.

**Cause.** S3 reports a lost object as it does an outage. The scrub asked whether the object kept failing before anyone could know, and gave up when parity could not help. The probe took "not found" for an answer.

**Fix.** The scrub waits for the verdict on an object that has failed. If it keeps failing and parity cannot give it, its cached chunks are archived again, and the others are listed as lost until it answers. A read that meets it starts the same.
Cached chunks of a pack that only hangs are archived again too, unless parity gives them. An object that is listed and not found keeps failing. One that is no longer listed or wanted is no longer named by `status`.

**Cost.** While some packs fail for more than a few seconds, `status` may say DAMAGED, and clears by itself. A chunk that is evicted before the verdict is not saved.

**Tests.** `LastCopy.OfAPackThat*`, `LastCopy.APackThatKeepsFailingIsALossUntilItAnswers` and `Parity.APackThatIsListedButNotFoundIsReadThroughAndStoredAgain`.
