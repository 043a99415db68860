# A dataset from `compute=False` never published its steps

A tester, which was a model, saw it once in 0.3.0. After the `Delayed` had run, `latest()` was None and `published=True`
showed nothing.

**Cause.** The frame rightly publishes nothing, and no later commit did.

**Fix.** The last task publishes the steps that the call was given, except withdrawn ones. So does that of `mode="a"`.

**Cost.** One more commit. A frame whose steps are to be published one by one must not be computed.

**Test.** `test_a_delayed_dataset_publishes_its_steps_once_it_is_computed` in `tests/python/datasets/test_values.py`.
