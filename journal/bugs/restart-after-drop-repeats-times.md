# A restart from before dropped steps stored its times twice

**Found** by a tester, which was a model.

**How it showed.** Steps were dropped by hand, or by a window that was then removed. The model restarted from among them. Python's append
passed over the dropped steps, so its times were in the dataset twice and out of order. An append that names its step, as in C, was refused.

**Cause.** Only steps that the present window had dropped could be gone through again. Any other dropped step was passed over, even by an
append of that step's own time.

**Fix.** An append never passes over a dropped step of its own time. Unless the window has freed that step, it raises `Dropped`, since its cells would vanish
without a word. All languages share the planner that does this.

**A fix that failed.** The first one accepted any step that had been dropped with all those before it, and did not store its cells. Another tester
showed that a rerun with a finer time step then lost confirmed steps between kept ones.

**A case that was missed.** A third tester found that `import --append` and `attach --append` still passed over such a step, since they allow
repeated labels for NEMO's sake. That leave now counts only for a label that repeats already. Withdrawn zeros in a coordinate whose fill is zero count as no labels, so
if all are zero and the first step was dropped, a rerun from that step is refused.

**Test.** `tests/python/reruns/test_restart_after_drop.py`.
