# Joiners played on room that was only predicted

**Found by** an outside test of the live tree, with symmetric NATs and with a router that does not turn packets round.

**How it showed.** Joiners with upload were let into a full origin, played a few chunks, and lost the stream for good. The origin had 12 children on 4 slots.

**Cause.** Such a joiner takes a leaf's place, and the leaf is to move below it. Whether it can is predicted from the two NATs, and a joiner that has met only the origin
does not know that its NAT is symmetric. It played after 1 to 2 s, the move failed after 3 s, and it then stayed on as a child with nowhere to go.

**Fix** (`trial.go` in `internal/tree/downstream` and `internal/tree/upstream`). Heartbeats tell the joiner that it is on trial until the leaf has gone. It relays, but plays nothing
and counts for no room, and joiners below it are held too. If the move fails, it closes the lane, queues again, and claims no slots for a growing time. The relay tries nobody else until
its children have made up the delay, and next picks a leaf that has not failed. Slots whose permits are reported not to work no longer count as spare.

**Tests.** The transcripts `trial-fails`, `trial-holds-those-below`, `trial-rests` and `trial-has-limit`, and TestAClassThatCannotReachItselfLosesNothingAfterAdmission.

**Cost.** A joiner that displaces a leaf starts to play only when that one has moved.

**Recovery was the risk.** These are 400 random schedules in which half of the strongest or highest peers stop for a while.

| Version | Not back within 15 s | Slowest | Lost after admission |
| --- | --- | --- | --- |
| No trials | 0 | 14.8 s | 5,052 |
| A joiner on trial takes no joiners | 5 | 26 s | 5,631 |
| It takes them, and they are held | 4 | 27 s | 5,101 |
| Also, the leaf's 3 s begin when it is told, and an overrun relay does not rest | 3 | 21 s | 5,098 |
| Also, an overrun relay feeds the joiner first, and skips its rest only for an open one (600 schedules) | 0 | 12.8 s | 5,224 for each 400 |

An overrun relay used to spend its upload on the late leaf, so the joiner that would have relieved it never got the stream.

**What went wrong on the way.** A restarted server's trial always failed. Its former children, asking the origin for a place, said that their parent was silent, and the origin
took the new process for dead. Such word is now ignored for a child on trial. With a rest alone, several trials began together after each one, so they now go one at a time after a failure.

**Left as it is.** Behind a router that does not turn packets round, the console counts the slots of the viewers that watch as spare while their classmates queue. Anyone outside can use those slots.
Reporting their permits as broken would have queued outsiders too.
