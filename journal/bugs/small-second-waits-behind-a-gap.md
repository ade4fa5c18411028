# A viewer said "live" while its small picture's next second waited behind a gap

**Found by** a sweep of random schedules with two origins (`--backup 5200266`, which deals other faults since).

**How it showed.** The newest second on a viewer's screen was over 9 s old, and `/played` still said that the small picture was live.

**Cause.** This is from reading the trace of its packets. While the full picture is coming back, a small chunk waits for the full one until it is 7 s old. After a gap, the screen's last second is much older than that chunk. The small node had played the chunk, so it said "live".

**Fix.** A small chunk waits no longer than the screen's last second is live.

**Test.** TestTheScreenAccountsForEveryNumberOnce, in its case "the screen never grows old while a second waits"

**Cost.** After such a gap, one more second may be shown in the small picture.
