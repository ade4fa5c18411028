# Viewers without UDP try relays whose TCP port is closed

**Found by** the developers, by reading. This bug is open.

**How it showed.** In the simulator, 30 viewers without UDP joined among relays whose firewalls let in only UDP. The others had room for all.

| Relays that let TCP in | The slowest join, on four seeds | Chunks lost |
| --- | --- | --- |
| All | 2.4 to 2.5 s | 0 |
| 3 of 6 | 2.8 to 3.7 s | 0 |
| 3 of 15 | 3.5 to 11.9 s | 5 on one seed, before admission |

On real processes, with six of seven relays closed, one of six viewers started 3 s after the others.

**Cause.** A relay that is open for UDP offers TCP without a test. Each viewer finds out by itself, when its dial gets no answer, and the offers that it hears name the same relays again.

**Why there is no fix yet.** A relay would have to ask a stranger to dial its TCP port, and offer TCP only once that has worked. That is a new exchange in the protocol, and a mistake in it would shut these viewers out of sound relays too. It was not tried.

**Test.** TestViewersOnTCPAvoidRelaysThatLetInOnlyUDP, which is expected to fail.
