# Behind a firewall that throttles UDP, a viewer calls its line slow

**Found by** an outside test of networks. It is still open.

**How it shows.** With 100 UDP packets a second and any amount of TCP, the page and the program stay on the small picture. With UDP blocked altogether they have the full one.

**Cause.** Any answer over UDP counts as proof that UDP works. Such a firewall drops datagrams and makes no queue. So does a provider that holds all traffic to a rate, and only a try tells the two apart.

**Failed attempt.** In 75f37139, a viewer that had rested twice in a row for such loss took the detour that lines with a small MTU have. It went back if TCP did no better.
The page and the program then had the full picture 6 s after their start. An outside test of the change found two worse bugs, so it was undone:

- The detour stops all UDP before TCP has answered. On a line that was policed for all traffic and had TCP closed, 4 of 6 viewers lost 2 or 3 s of both pictures. None of 14 had before.
- Two rests fit into one sag of 8 to 11 s, and TCP got the credit for the line's recovery. Then 5 of 6 open relays stayed on TCP, with no slots.

A fix must try the full picture over TCP while the small one stays on UDP, and must test UDP again afterwards. Today a carrier changes all its connections at once.

**Test.** TestAViewerTriesTCPWhereUDPIsThrottled is expected to fail.
