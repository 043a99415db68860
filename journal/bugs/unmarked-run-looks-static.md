# A run that nothing marked passed for static fields

Readers [now refuse such a group](../declared-steps.md#a-group-that-has-declared-nothing). This is the earlier reasoning.

**Found by** a tester, which was a model. [An earlier fix](mirror-showed-other-steps.md) left it.

**How it shows.** A program makes `zeta` along `n` and `x`, declares no steps, and writes half of its first step. A mirror and the public server show those cells, though the program has yet to publish them. They are committed cells, and right ones.

**Why no rule can fix it.** Take a second program that stores a depth along `n` and `x`, and writes only the half that is sea. Both have sent the very same requests, so the cluster has the same state, and a reader must treat them alike.
They differ only in what the first will do later. A reader has three choices:

| Choice | The run | The depth |
| --- | --- | --- |
| Show it | Shown early | Right |
| Leave it out | Right | Missing for good |
| Refuse the group | Right | Never mirrored or served, nor is any run that is mirrored with it |

The third was built for arrays that are written in part, and undone when a tester's depth stopped a whole mirror. It would not even be enough: a run of one step may have written all of one variable, and not yet made the next.
To wait does not help, since a step may take any time. Only the writer can end the doubt, with `steps=` or `set_steps`.
