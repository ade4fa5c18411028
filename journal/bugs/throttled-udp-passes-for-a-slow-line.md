# Behind a firewall that throttled UDP, a viewer called its line slow

**Found by** an outside test of networks.

**How it showed.** With 100 UDP packets a second and any amount of TCP, the page and the program stayed on the small picture. With UDP blocked altogether they had the full one.

**Cause.** Any answer over UDP counted as proof that UDP works.

**Fix.** Such a firewall drops datagrams and makes no queue. So does a provider that holds all traffic to a rate, and only a try tells the two apart.
After two rests in a row for such loss, the viewer takes the detour that lines with a small MTU already had. It goes back if TCP does no better.
It does not try while open relays are short of room, or while it feeds screens indoors, because the try gives up its place in the small picture.

**Tests.** TestAViewerTriesTCPWhereUDPIsThrottled was an expected failure. TestAViewerGoesBackToUDPIfTCPIsNoBetter and TestASlowLineWithAQueueIsNoReasonToTryTCP are new.
On the real programs, the page and the program had the full picture 6 s after their start. With the same limit on all traffic, both kept the small one.

**Cost.** On a line that is policed for all traffic, a viewer changes parents twice more, once in its life. A detour lasts 10 minutes, after which the viewer has the small picture until it has found the limit again. The simulator's carriers take no detour.
