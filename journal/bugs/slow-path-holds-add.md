# A slow path to one keeper held an add up

**Found by** the simulator's random schedules: a file of 9 MB was not archived after 50 s of calm (seed 205).

**How it showed.** The network lost 2% of packets, with round trips of 60 to 300 ms. Three keepers retired in the middle of the upload. The add kept moving, but ran out of time with 11 of 32 seeds.
The last three pieces waited over 25 s on the slowest path, and for the last 10 s the other two paths were idle.

**Cause.** Each piece had one way to each keeper, chosen once. A piece on its way to one keeper was sent to no other, however long it took.
[Slow pulls](slow-pulls-hold-add.md) and [sources that have gone](backlog-waits-on-moved-keepers.md) are the same mistake.

**Fix.** A piece that is late is raced in the other way, and the loser is cancelled (`internal/archive/upload/race.go`). The sender pushes beside a late pull.
A keeper pulls beside a late push, and the others stop waiting for that push. Late is 3 s, or twice what the sender's line needs for all its pushes, at the best rate that it has lately shown.
A push is never late while the line is over half used. Keepers that repair or hand over do not race, since that upload is a volunteer's.

| Rule | Schedule 205, failures in 32 seeds | Its mean time for a file | Bytes that its sender sent, per byte |
| --- | --- | --- | --- |
| Before | 11 | 70 s | 1.31 |
| Late is twice the time of a recent push | 4 in 16 | | |
| Late is 4 s, and twice the time of pushes to that keeper | 6 | 65 s | 1.61 |
| The fix | 1 | 63 s | 1.73 |

The two thriftier rules fail because loss slows each path by itself. A push takes 7 s there while the line is idle, and a second path still adds its rate.
An earlier try gave each path only what it had carried in 3 s, and 7 of 24 seeds still failed.
Without the rule about a line in use, a sender at 500 kbps sent 20 pieces as 25: its last pushes looked late once the others had ended.

**Cost.** A station or an origin with upload to spare sends more, up to one copy for each keeper. Over 69 random schedules with files, which all have faults, senders sent 1.70 times their files' bytes instead of 1.37, and a file took 21.8 s instead of 23.1 s.
Those figures are from before the rule about a line in use. With prompt keepers, or on a narrow line, nothing is sent twice.

**What is left** is speed. Loss of 2% holds each connection to 0.3 to 0.6 Mbps, so the simulator's check `left-unarchived` still fails some runs.
In 16 seeds each, schedule 5143 failed 4 times before and after, and schedule 5067 failed 6 times instead of 8. In the one run of each that was traced, pieces kept arriving at every keeper until the end.
That is a known issue, and TestFilesAreArchivedSoonOnLongLossyPaths is expected to fail. With a tenth of the loss, four failing seeds of schedule 5067 archived everything.

A path that has not shown 400 kbps gets only one connection from the sender. Giving it three was tried, and undone:

| Runs that left a file unarchived, of 32 seeds | Schedule 5143 | 5067 | 205 |
| --- | --- | --- | --- |
| One connection, as it is | 3 | 8 | 7 |
| Three | 0 | 3 | 4 |

It helps, but the connections then starve each other on an uplink of 100 kbps, where uploads fail outright (TestAKeeperOnANarrowUplinkMakesSeveralCopiesAtOnce).
So a sender now tells a lossy path from a narrow one. A slow path gets three connections if it has lost under 5% of its packets, but some, and its round trip has grown by under 25 ms.
These rows are from a later tree, with the mean time to send in brackets:

| Runs that left a file unarchived, of 32 seeds | Schedule 5143 | 5067 | 205 |
| --- | --- | --- | --- |
| One connection | 4 (42 s) | 6 (22 s) | 3 (50 s) |
| Three always | 0 (37 s) | 1 (17 s) | 2 (45 s) |
| **Three where loss is random** | 0 (39 s) | 2 (19 s) | 4 (48 s) |

Only the sending end sees the losses, so a keeper that pulls still uses one connection. Schedule 205 gains nothing beyond chance.

**Tests.** TestASlowPathToOneKeeperDoesNotHoldAnUploadUp took 44 s and now takes 13 s. TestNoPieceIsSentTwiceWhereThatWouldNotHelp guards the cost.
