# A viewer keeps serving an old list after a short outage

**Found by** the independent check of a record under load and faults.

**How it showed.** In 5 of 20 runs with faults, a viewer's list or mirror gave a replaced version, lacked new files or still had withdrawn ones, up to 70 s late and with no warning.
A script that cuts a viewer off for 4 or 9 s while its list is asked for showed it in 4 of 4 runs, for 11 to 16 s.

**Cause.** `recent.get` kept a search for four times as long as it took, even if it only waited for the network. That rule was old. But a page used to come fresh from a keeper,
and is now [as of the start of its view](keeper-leaves-files-out.md), so a kept view hides all news.

**Fix.** One rule holds for views, moments and a keeper's list for browsers. A result is reused for 2 s after its search ends, and never for a request
that comes over 10 s after the search began.

**A wrong first try** had a bound of 5 s. With both origins and one of four keepers just killed, every search waits 5 s for that keeper, so none was reused, and a mirror got 9 files in 45 s.

**A wrong second try** put the list of chunks under that rule too. A separate check showed that a replay from a slow keeper then fetched it three times, and began after 40 s in place of 4. That list says as of when it is complete, so a slow one is kept as before, or for as long again as it took if it may be short.
After an outage that held its search for 9 s, a replay therefore lacks new seconds for 47 s.

**Tests.** TestAReplayFetchesASlowListOfChunksOnce, TestASlowSearchIsKeptNoLongerThanAQuickOne and TestASearchThatWaitedForADeadPeerIsStillReused. On real processes, after outages of 3, 4 and 9 s, a mirror gave the old file
for 16, 22 and 38 s before the fix, and for at most 2 s after it.

**Cost.** Searches are no longer held to a fifth of a peer's time. In the 45 s after that kill, a mirror that asks for one file at a time got 205, where it had got 580.
Where every search takes over 10 s, no view is reused.
