# Joiners played on room that was only predicted

**Found by** an outside test of the live tree, with symmetric NATs and with a router that does not turn packets round.

**How it showed.** Joiners with upload were let into a full origin, played a few chunks, and lost the stream for good. The origin had 12 children on 4 slots.

**Cause.** Such a joiner takes a leaf's place, and the leaf is to move below it. Whether it can is predicted from the two NATs, and a joiner that has met only the origin
does not know that its NAT is symmetric. It played after 1 to 2 s, the move failed after 3 s, and it then stayed on as a child with nowhere to go.

**Fix** (`trial.go` in `internal/tree/downstream` and `internal/tree/upstream`). Heartbeats tell the joiner that it is on trial until the leaf has gone. It relays, but plays nothing,
takes no joiners and counts for no room. If the move fails, it closes the lane, queues again, and claims no slots for a growing time. The relay tries nobody else until
its children have made up the delay, and next picks a leaf that has not failed. Slots whose permits are reported not to work no longer count as spare.

**Tests.** The transcripts `trial-fails` and `trial-rests`.

**Cost.** A joiner that displaces a leaf offers its slots only when that one has moved.

**What went wrong on the way.** A restarted server's trial always failed. Its former children, asking the origin for a place, said that their parent was silent, and the origin
took the new process for dead. Such word is now ignored for a child on trial. With a rest alone, several trials began together after each one, so they now go one at a time after a failure.

**Left as it is.** Behind a router that does not turn packets round, the console counts the slots of the viewers that watch as spare while their classmates queue. Anyone outside can use those slots.
Reporting their permits as broken would have queued outsiders too.
