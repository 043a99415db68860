# Sharing an Icechunk repository in a directory

**Problem.** A model that reviewed 0.6.0 read Icechunk's warning that commits in a directory are unsafe against each other. Icechunk compares the file that names the tip, and then
replaces it without a condition. A mirror's claim keeps out only Upwell. So a commit by any other program between those two steps was acknowledged, and then vanished. Beside a mirror that updated without pause for 40 s, 0.6.0 lost 3 of another process's 311 commits. With the fix, it lost none of 304. Each ran once.

| Option | Why not, or why |
| --- | --- |
| A lock | The other program takes none. |
| Look for unknown snapshots after each commit, and give them a branch | It cannot tell a lost commit from a refused one. In Icechunk 2 one file, `repo`, lists all snapshots and branches, so a commit to any branch can vanish, and no call brings it back. |
| Rename the tip's file away, look at it, and link the new one in | It is exact, and works on NFS. But readers find no repository for a moment in every update. It is used only where the next option is not possible. |
| Let Icechunk commit on a copy of that file, and exchange the two in one step | Chosen. The exchange shows exactly what was replaced. If that is not what the commit began from, it goes back. |

**Design.** `_mirror/tip_file.py` does not parse Icechunk's files. The name of the file that is exchanged holds the digests of the expected and the new content, so the next run finishes an exchange that was killed.
The new tip is also synced before it takes its place, which Icechunk does not do.

**Icechunk 2.** The mirror's tests pass with 1.1.22 and with 2.6.1, whose format differs in the tip's file and its backups. The mirror has to know those names, so the package now admits no version 3.

**What is left.** The other program can still replace the mirror's commit, since its own write has no condition. The mirror's next update notices and stops, and `--recheck` commits the cells again, on top of the other's.
The mirror cannot prevent that. Between the other's comparison and its rename, that program holds no lock and has no file yet, so nothing shows it, and its rename goes by a path that every commit must use. Only a folder that it may not write would stop it, and that would refuse all its commits. No cell is lost, since the cluster has them all. `test_a_mirrors_commit_outlasts_a_writer_that_has_compared_the_tip` is expected to fail.
If a mirror is killed amid the exchange that caught a commit, and a third writer then commits before it runs again, it cannot join the two lines. It keeps the caught file and names it in its error.
No real NFS or Lustre was tried. The tests only refuse the exchange, as those do.
