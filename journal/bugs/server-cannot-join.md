# A server could not join while phones held the origin's places

**Found by** an outside test of the live tree, on real processes.

**How it showed.** With the origin full of viewers behind symmetric NATs or on TCP, `umbra relay` stayed queued for good, also after a restart.

**Cause.** Those viewers can move only below an open peer. A peer tested its reach only through its parent, and viewers on TCP never sent tests.

**Fix.**

- A joiner that has slots and no place tests its reach through the origin, and asks again at once when it is open.
- A viewer on TCP sends the test if there is no other neighbour.
- After a restart, all the former children dial the server, so none is a stranger. But a peer that can reach only open peers, and connects uninvited, is proof in itself.
- Such a joiner sends no tests for others. In a small tree it otherwise used up every stranger that it had, which failed 1 seed in 2 or 3.

**Tests.** The transcripts `nat-test-in-queue` and `nat-server-restarts`, and TestOnlyAnUninvitedPeerThatNeedsAnOpenOneProvesReach.

**Cost.** A server whose firewall lets in TCP and not UDP takes itself for open if all the origin's neighbours are on TCP. Its permits are then reported as broken by others.

**Not chosen.** Any uninvited datagram cannot be the proof: a home's NAT still lets in the neighbours of the process that ran there before.
