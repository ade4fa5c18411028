# Viewers said "Behind" after a quick restart with the clock set back

**Found by** a fault test of restarts.

**Cause.** Until a new run has answered a viewer, its clock is taken to be the last one's. If it was set back by an hour, every fresh chunk seems an hour old.

**Fix.** With one origin, a new run signs nothing before the last one's slices. So its first slice is at most as old as the newest of those, which bounds its clock until it answers. After an outage of under 7 s the viewer stays live.

**What stays open.** After a longer outage that bound is over 8 s, and with two origins the runs may overlap. The viewer then cannot tell fresh chunks from some that were held back, and says that it is behind until the answer comes.
To say "live" would break promise 2.

**Tests.** TestWhatThePlayerIsTold, and TestAViewerIsLiveWithTheFirstFreshChunkAfterALongOutage for what stays open.

**Cost.** No bytes and no time. The bound rests on there being one origin: if two processes run on one key without knowing of each other, a viewer can judge the second one's chunks as fresher than they are until that one answers. That was not measured.
