# The origin uploaded held seconds that its keepers still had

**Found by** TestRandomFaultSchedules, in schedule 276. The origin comes back from a rollback at 35 s, after five of its ten keepers were wiped and others moved. The second of 52 s was still unarchived at 70 s.

**Cause.** An origin on an old disk archives nothing until enough earlier keepers have answered, since the archive may have been closed. Here that took until 53.8 s.
Each second of that hold went straight to the disk and was uploaded later, at about one a second on paths that lose 2% of packets. The last came last, though the keepers had it from the tree when the hold ended.

| Option | Result |
| --- | --- |
| A held second waits 3 s for the hold to end, and keepers are then asked for it as usual (chosen) | The schedule passes. Of 48 other schedules, 2 play differently. |
| The same with 6 s | Not played. A keeper remembers only six seconds. |
| More uploads at once | Not built. It should shorten every backlog on a lossy path, and would change most schedules that have one. |

**What remains.** The hold is as long as before, and its earlier seconds are uploaded as slowly. [The known issues](../../docs/known-issues.md#the-archive-is-slow-on-poor-lines) have that.
