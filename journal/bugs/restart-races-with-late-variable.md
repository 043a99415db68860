# A restart's append ignored what happened to late variables after it was planned

**Found** in the unreleased 0.4.0 by a tester, which was a model (three scripts).

**How it showed.** A diagnostic that was written, or a variable that joined, while the model computed its step stayed under the new time.
With the same time, an acknowledged diagnostic was wiped. After a restart by write and publish, `published=True` showed the old diagnostic.

**Cause.** The plan decides what to empty from which steps are written, but only shapes were conditions of its commit.

**Fix.** The condition also counts the steps' unwritten and rewritten marks, in the commit and in the emptying. A late array that
joins beside withdrawn steps moves a shape version. Either way the append is planned again. `published=True` shows a late variable's
withdrawn steps as fill, as exports do. Emptying them at `publish` was rejected, since that would lose cells when a step is
only published again.

One script adds its variable from inside dask's task, so again at each try, and now ends with that call's refusal. The test adds it once.

Not closed, from reading: a second write to a step that was rewritten already changes no mark. If it was planned under the old label, and
commits in the moment between the emptying and the append, it stays.

**Cost.** Such an append computes its dask arrays again.

**Test.** The three tests of late variables in `tests/python/reruns/test_restarts.py`.
