# A manual that is read whole

**The problem.** The users' pages had grown to about 50,000 words, and the changelog to 100 KB. Each fix had added its
special case, in as few words as would hold it. A model that reviewed them found withdrawn steps on nine pages and
tickets on eight, sentences that could not be understood without the code, and a page of figures that went by commits.
The README listed 31 known issues before it said when to use Upwell.

| Option | Verdict |
| --- | --- |
| Shorten the sentences | That is how the pages became riddles. |
| Delete the special cases | Testers take their promises from the manual, and many of those cases are written down nowhere else. |
| Make a reference of the source's comments | It would be ordered by the code, and not by what a user wants to do. |
| **Keep the rules that a user needs, and move their edges to `docs/internals`** | Chosen. |

A sentence stayed in the manual if a user needs it to choose a call, to avoid a loss, or to understand an answer that is
not an error. A refusal whose message says what to do was moved or left to that message.

| | Before | After |
| --- | --- | --- |
| README and users' pages, in words by `wc -w` | 50,500 | 28,300 |
| README alone | 2,482 | 810 |
| Pages for contributors | 17,400 | 32,300 |
| Changelog, KB | 100 | 14 |

So about two thirds of what left the manual was moved, mostly word for word, and is as dense as it was. The rest was
repetition. The changelog lost the descriptions of fixes and features, and of old releases it keeps the main things to
check. Its full text is in `2028dc99`. The old page of figures is now [the figures of 0.5.0](figures-0.5.0.md).

**What the rewrite found.**

- Nothing checked links. `tests/python/manual/test_links.py` now does, and also checks the pages and headings that comments and
  error messages name.
- The remedy for a full etcd could not be followed. It said to restart with a larger quota, but `upwell etcd` fixes that
  flag and drops etcd's variables. The page now says to wrap the program, as the tests do. A flag would be better.
- The README's figures were two releases old, and said so only by a commit's hash.
- One example relied on steps that an earlier section had written. Each page that the tests run now stands alone.

**Left.** The target was a table of contents with 2,500 words for all of operations, and that took 4,300, since an
operator needs the counters' names. Pages kept their file names where headers or released error messages name them. The
examples of files, serving, fast reads and operations are not run as they are written. No newcomer has read the result,
and its only reader was the model that wrote it.

**The tree.** The bugs' entries moved to `bugs/`. 44 of the testers' scripts, with 1,742 lines, were deleted: those that
an entry names together with a test that exists, and of which it leaves nothing open. That goes by the entries' word.
The other scripts were not compared with the tests, and stay.
