# A restart during a split put a stretch in the replay twice

**Found by** two outside tests. It showed in 8 of 21 runs under load.

**How it showed.** An origin restarted while it could not reach the other. `export` then gave 16 to 28 s twice.

**Cause.** A restart has a clock of its own, so the replay never compared its chunks with earlier ones.

**Fix.** Entries have a print of the pictures. Runs of the two origins overlap if they have equal pictures within 8 s of each other. If their clocks are further apart, at least three chunks,
and half of those side by side, must be equal. So a file that is played twice stays twice.

**Test.** TestTheShowIsWhatWasOnAir.

**Cost.** Each chunk is hashed once more at the origin. With two separate encoders and viewers on both sides, both stretches stay in the replay.

**Failed attempt.** At first three equal chunks were always needed. Under overlapping faults, three of four runs then repeated one or two seconds.
