# Keepers that pass pieces on slowly held an add up

**Found by** the simulator's random schedules. Three of them ended with `left-unarchived`, and two had sent every byte. They had three different causes, and only the first is this bug.

**How it showed.** In seed 5067, with 2% loss and round trips of 60 to 300 ms, a station had sent its 1.3 MB at 46 s, and nothing of it was archived at 70 s.
The bytes that count as sent are those on one keeper, and the keepers were still copying them among themselves. Five pulls were given up after 15 s each between 52 and 66 s.
In the other station's add, one piece was pulled from one keeper from 36 to 51 s, and from another until 66 s. The station then sent it in 1.1 s. When the schedule was played for 150 s, all files were archived by 92 s.

**Cause.** A sender gave a pull up only after 15 s, and then tried the next keeper that had the piece before it sent the piece itself. Its own line could be idle all that time.

**Fix.** The sender pushes a late piece beside its pull. [The entry on slow paths](slow-path-holds-add.md) has the rule, its cost and what is left. In 16 seeds of schedule 5067, 16 files are unarchived at the end instead of 33.

**Test.** TestKeepersThatPassPiecesOnSlowlyDoNotHoldAnUploadUp took 20 s and now takes 8 s.

## The other two schedules

**Seed 5143** is [the slow path](slow-path-holds-add.md) again. Single pieces took up to 39 s to reach two keepers. When the schedule was played for 150 s, the files were archived at 97 and 120 s.

**Seed 5046** looked like a hang, and is the cost of [the check for a snapshot](snapshot-lacks-a-revocation.md). The origin restarted at 14.5 s, among keepers that were being wiped, killed and rolled back.
From 26 s on, three hosts in its roster were unread and never answered, and only one had gossiped since before the restart. So it could not rule out a revocation.
The station had three copies at 45 s, and asked the origin to sign. The origin held that call for 60 s, which was past the run's end. In a longer run it then refused, with the message that says what to do.

That is what the manual describes. The simulator's check excuses a refusal only after a lost or old disk, so here it asks for more than is promised. It was left as it is.
To excuse every restart would hide real stalls. A strict excuse would need the checker to count for itself the hosts that are gone and those that stayed on.

Two of the three unread keepers came into the roster only after the restart. A keeper that is that new can have a revocation only from an earlier one. Leaving such keepers out would have let this station in.
That was not tried, since a snapshot also lacks the keepers that came after it, and a mistake there lets a revoked station add files.
