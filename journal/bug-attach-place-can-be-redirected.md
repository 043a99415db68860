# Open: attach place can be redirected

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** A user whose `--attach` place lies in a folder of its own replaces the place by a link, and so
attaches and reads files that it has no right to. The place was a plain folder when the right
was given. The nodes read with their own permissions, so the files may have mode 0600.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/admitted/attach_place_can_be_redirected.py`, expected to fail.
