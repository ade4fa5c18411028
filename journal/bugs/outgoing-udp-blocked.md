# A viewer whose outgoing UDP was blocked needed 17 s to turn to TCP

**Found by** an outside test of the live tree.

**How it showed.** A firewall began to drop a viewer's outgoing UDP in mid-show. Four of four viewers played again over TCP after 17.0 to 17.7 s, where the promise is 15 s. With UDP dropped both ways it took 11 s.

**Cause.** The fallback waited for 10 s in which no datagram came in. The parent goes on sending for about 6 s to a child that it no longer hears, so the two waits added up.
By reading, an entry peer that joiners kept asking would have waited for ever.

**Fix** (`internal/net/tcp/fallback.go`). Once a viewer's questions have had no answer for 10 s, a silence of 1.5 s is enough. Other peers' questions no longer count as a sign that UDP works.
The same four viewers play again after 11.6 to 12.3 s.

**Not chosen.** Counting only answers. While the origin is off, viewers ask in vain beside a parent that they hear well, and would all dial TCP.

**Test.** TestWhenAViewerInMidShowTriesTCP.

**Cost.** A viewer that has asked in vain for 10 s, and then hears nothing for 1.5 s, sends its questions over TCP too. It goes back to UDP as soon as that answers.
