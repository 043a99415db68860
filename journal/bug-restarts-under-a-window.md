# Restarts from before a window lost steps or disordered times

A tester, which was a model, found these in the first fix. Its scripts are in testers/first-fixes, and the tests are in test_restarts_under_windows.py.

The rule: a step is skipped only if its index and its date both lie in the expired period, and a run that goes forward never goes back into that period.

- Beside a counter, new dates were discarded, since only the counter was judged.
- A rerun with finer output began just before the period, so it went past it, and then back. The period includes the interval before its first time. Times earlier still are stored, out of order, which is better than losing them.
- One append of expired and new times wrote labels after later ones. The expired steps keep theirs.

By reading, a counter's labels can repeat among withdrawn steps.

Open: a member with its own window is placed alone. `GroupSteps::Append` moves runs that want the same index together, but the script still fails, and the cause is unknown.

Open: a longer window refuses a restart. Nothing records whether a window or a user dropped a step, and a guess would discard cells. It needs a stored mark. No fix was tried.
