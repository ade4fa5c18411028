# A keeper at 100 kbps held archiving up while it took over another's shelves

**Found by** a failure of TestAKeeperWithANarrowUploadTakesTheStreamOnlyForAQuorum on a loaded machine.

**How it showed.** One of four keepers retires, so the one that is limited to 100 kbps becomes the third host. New seconds then waited on the origin's disk for most of a minute.
The test took from 40 to 67 s in seven runs, and failed in one. About 18 s of that come before the keeper retires.

**Cause.** All connections waited in one line for the upload limit, each with one datagram. On the stream the archive has 8.8 kB a second, so a full datagram takes 0.14 s.
The hand-over and repair kept six or more connections busy, mostly with handshakes, whose datagrams are padded to full size and were sent again because they had waited.
So each datagram to the origin waited about a second, or was dropped. A chunk needs four answers in 6 s, and the last must come within 2 s. The origin's share was under 1 kB a second.

**Fix.** Datagrams of up to 512 bytes have a line of their own, which goes first. They hold calls and answers. The limiter cannot tell the origin's connections by address, since it asks from a new port.
The test now takes from 24 to 33 s in fifteen runs.

**Cost.** Short datagrams may run 0.1 s ahead of the limit, as acknowledgements already could, and the long ones repay that. A flood of short ones can keep bulk waiting.

**Not changed.** A keeper still opens a new connection for most rounds of gossip, and up to three to one source, however narrow its line is. That slows the hand-over, but no longer the origin's answers.
The simulator's model of QUIC has one line, with only acknowledgements passing it.

**Test.** TestAnAnswerDoesNotWaitBehindOtherConnectionsBulk. Without the fix, an answer waits 0.67 s there instead of under 0.1 s.
