# An upgrade step stopped the old release

**Found by** a tester, which was a model, on 0.3.0 (`machine_setting_stops_the_old_release`).

**How it showed.** The changelog's first step from 0.2.0 put `machine` in the one settings file. 0.2.0 refuses a key that it does not know, so the documented step back failed, as
would the reboot of a machine that was not yet upgraded.

**Cause.** The step was wrong. No later release can change what 0.2.0 refuses.

**Fix.** The manual now says to keep a new release's settings out of the file until every machine is upgraded, and to give them as flags until then. No step from 0.3.0 asks for a key
that 0.3.0 lacks.

The script runs 0.2.0 beside this release, which is refused, so it stops with an error. With 0.3.0 as the old release it passes. There is no test of the project's own, since only text changed.
