# What a few viewers saw in a split left the replay

**Found by** reading the failover's rules.

**How it showed.** One viewer of 13 was parted with the backup, which had other pictures. `export` called its seconds `unaired`, and exited with 0.

**Cause.** A side with under a tenth of the audience counted as having none. That kept the replay from [following a side with only a keeper](export-follows-side-without-people.md), but a fork now keeps both sides anyway.

**Fix.** One person is enough. The share is gone.

**Other option.** With no rule at all, any child would make a chunk seen. A keeper at the backup's site would then put each such split into the replay twice.

**Tests.** TestTheReplayHasWhatTheSmallSideOfASplitSaw. TestTheReplayHasWhatTheFirstJoinerOnOneSideOfASplitSaw shows that a newcomer is counted before it plays.

**Cost.** A monitor at a parted origin's site makes the replay have both sides, as a `fork`.
