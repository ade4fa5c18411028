# A queued joiner never learnt a lowered rate

**Found by** an outside test of the live tree, on real processes.

**How it showed.** The operator lowered the rate so that queued homes could relay. They went on saying that they had no slots, and stayed queued.

**Cause.** A viewer took the rate from its first answer, and after that only from slices.

**Fix.** One with no parent and no children takes it from each of the origin's answers, and asks again at once if it now brings room.

**Test.** The transcript `queue-learns-rate`.

**Cost.** None.
