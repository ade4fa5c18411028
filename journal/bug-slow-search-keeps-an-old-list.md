# A viewer keeps serving an old list after a short outage

**Found by** the independent check of a record under load and faults. **This is still open, and has no test.**

**How it showed.** In 5 of 20 runs with faults, a viewer's list or mirror gave a replaced version, lacked new files or still had withdrawn ones, up to 70 s late and with no warning.
A script that cuts a viewer off for 4 or 9 s while its list is asked for showed it in 4 of 4 runs, for 11 to 16 s.

**Cause, by reading.** `recent.get` keeps a search for four times as long as it took, even if it only waited for the network. That rule is old. But a page used to come fresh from a keeper,
and is now [as of the start of its view](bug-keeper-leaves-files-out.md), so a kept view hides all news.

**Not tried.** A view could be kept for a few seconds at most, however long it took.
