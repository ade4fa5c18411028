# An origin never followed a correction of its clock

**Found by** an outside test of the core, with a clock that was wrong only for the origin's process.

**How it showed.** The origin started an hour slow, as at a boot before NTP, and the clock was put right before the show. Every chunk and marker was dated an hour early, so `export --from` and `ls --at` found nothing.
With a backup, restarts did not help, because each origin took its time from the other.

**Cause.** The broadcast's clock read the wall clock once, and nothing compared the two again.

**Fix.** The origin that acts begins a new run on the wall clock's time if that clock has been set since its start, or if the other origin's wall clock agrees with it. Beacons now carry that clock.
An origin whose clock was never set does not go by it alone, since it may be the one that is wrong.

An outside test found two faults in the first version. The step made a single origin believe in a backup, since it shifted the time at which that was last heard, which was zero.
And viewers of two origins took a new run for a repeat if its dates fell just before the last chunk's. Now no run that comes after 8 s of silence is one. TestACorrectedClockGivesASingleOriginNoBackup covers the first.

**What stays open.** A new run costs viewers their connections, and with them a second or two. A clock that is set may also be set wrongly. So the correction waits until there has been no stream for 10 s, and the console warns meanwhile.
TestAClockThatIsSetDuringTheShow shows that. To step without a gap, the signed times would have to be kept apart from the tree's timers, which was not tried.

**Tests.** TestTheBroadcastFollowsACorrectedClock and TestTwoOriginsThatAgreeCorrectTheClockThatTheyHavePassedOn.
