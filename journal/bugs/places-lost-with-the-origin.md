# The queue got the places of those who were watching

**Found by** an outside test of the live tree, on real processes.

**How it showed.** A full origin restarted, or lost its line for 8 s. Joiners from the queue then had the places, and those who had been watching
lost the stream for good. Viewers on TCP lost every time, because they come back last.

**Cause.** The origin holds permits only for viewers in need that it has heard from. Just after it is back it has heard from none, so all its slots look free.
A viewer that came later was taken on credit, and leaves on credit go first.

**Fix** (`internal/tree/downstream/awaited.go`). The origin keeps one of its own slots for each viewer that is missing, for 8 s from the first question.
After an outage it knows the number. After a restart each question gives the audience that its sender last heard of, and no joiner gets a slot in the first 0.8 s.
A viewer that returns within a minute takes the place of a leaf that has joined since, so it needs no credit beside such a leaf.

**Tests.** The transcripts `return-after-outage`, `return-after-restart` and `return-late`.

**Cost.** If some viewers never return, as many of the origin's own slots are idle for 8 s. A liar can do the same, once for each restart.

**Not chosen.** Holding permits at the gate for the whole missing audience would call a large tree short after every restart. Only the origin's own slots are at stake,
because deeper viewers stay with their parents. Eviction alone would make the joiner lose in place of the viewer, so it is only the last resort.

**What failed.** Sparing returned viewers that were on credit made the newest child go first, and after a takeover that was the stronger origin, which had the room for them all.
