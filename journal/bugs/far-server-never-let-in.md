# A far server was never let into a full tree

**Found by** an outside test of the tree.

**How it showed.** With a round trip of 0.5 s, a server with 50 Mbps was still queued after 80 s.

**Cause.** The viewer that had to make way moved only once the server's slices were within 0.3 s of its old parent's. They had made a round trip by then, so they never were.

**Fix.** A viewer that is asked to move allows for its new parent's distance. The old parent allows for it too, in the time that it gives the move. The server is now in within 5 s.

**Cost.** The viewer that makes way plays that much later.

**What did not work.** More time for the move alone changed nothing.

**Test.** The transcript `far-joiner-adds-room`.
