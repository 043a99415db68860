# An append that kept losing ignored its timeout

**Found** by a model. The test reproduces it.

**How it showed.** While other clients kept appending first, Python's append tried 200 times with pauses of up to a second, whatever `timeout` was.

**Cause.** The loop counted tries, and each try had a timeout of its own.

**Fix.** It adds up the time that it has lost, and raises `Unavailable` once that reaches the timeout. One try counts only for a share of the
timeout, so neither a large append nor a suspended process fails at its first loss.

**Cost.** Under heavy contention an append gives up sooner than before.

**Test.** `tests/python/steps/test_losing_append.py`.
