# A child was sent away beside a free slot, because its line stalled during its search

**Found by** the simulator's checker, as `sent-away` in `long-stalls`.

**Cause.** A relay gives a child 3 s to find another parent before it evicts it. The child's line stalled for 3.7 s just as that began, so it was evicted as soon as it was heard again.

**Fix.** The time does not run while the child has missed its reports. It is sent no stream then, so the wait costs the others nothing.

**Test.** The transcript `evict-not-for-a-stall`

**Cost.** After such a stall, the relay stays overbooked for what is left of the 3 s.

**A second case.** A relay notices a stall only after 1.6 s, and that time still counted. `long-stalls` showed it again. The relay now gives all of the silence back, as the transcript `evict-not-for-a-late-stall` shows.
