# Restarts from before a window lost steps or disordered times

A tester, which was a model, found these in the first fix. Its scripts are in testers/first-fixes, and the tests are in test_restarts_under_windows.py.

The rule: a step is skipped only if its index and its date both lie in the expired period, and a run that goes forward never goes back into that period.

- Beside a counter, new dates were discarded, since only the counter was judged.
- A rerun with finer output began just before the period, so it went past it, and then back. The period includes the interval before its first time. Times earlier still are stored, out of order, which is better than losing them.
- One append of expired and new times wrote labels after later ones. The expired steps keep theirs.

That second fix still shifted a member with its own window, refused a restart once the window was made longer, and disordered the times of an earlier rerun.
[One rule](../one-model-of-steps.md) has replaced both fixes.

- The member was shifted because Python planned each run by itself, so the code that kept runs together never saw two. It hands all of them to `GroupSteps::AppendToRuns`.
- What had expired was guessed from the present window. From level 6 on the log marks it, in `StepMarks::expired`. An array whose window has not moved since an upgrade or a restore still has only the guess.
