# Several downloads from a last holder at 100 kbps failed

**Found by** a test in memory of the fix for slow lines.

**How it showed.** Five clients fetched six files of 100 kB from one holder. In 10 of 100 runs some client gave up on a file.

**Cause.** Five QUIC connections at their least window overflow such a line. Handshakes then fail for longer than the 20 s after which a holder is taken for gone.

**Fix.** A holder that has lately given all its bytes at under 100 kbps is waited for as a busy one is.

**Other options and wrong turns.** The pace was first measured to the end of the call, so every holder that was killed within a piece seemed to crawl. A client that never gets a byte cannot tell a full line from a dead one, so 4 of 100 runs still fail. Serving fewer clients at once would mend that, but a holder cannot tell its own slow line from its clients'.

**Test.** TestAHolderThatCrawlsIsWaitedForLongerThanOneThatWasFast

**Cost.** If such a holder really has gone, `get` says so after 10 minutes.

**A later attempt at the rest.** Waiting 10 minutes for every silent holder made TestALastHolderWhoseLineIsFullGivesTheFileLater get its file. It broke four other tests: `get` no longer reported a dead holder's files after 20 s, as the manual promises, and did not turn to another entry that had them. It was not kept. `get` exits with 1 here, and resumes when it is run again.

**Why no wait is right in both cases.** A holder whose every packet is dropped by its own full queue sends the client what a dead one does: nothing. So for any wait, either the dead holder's report comes that late, or a line that is full for longer fails.
`get` takes the side on which its answer stays true and nothing is lost. Waiting for as long as other peers have heard from the holder was considered and not built: its gossip goes through the same queue, and a holder that is cut off from this client alone would cost each run 10 minutes.

**The second fix.** That argument holds only if every packet is dropped, and a line that other fetchers fill drops far fewer. A handshake needs several full datagrams within 5 s, but one packet of it already shows that the holder is up.
A client now notes whether any packet came during a dial that timed out. If so it takes that keeper for busy, for a minute, and waits as it does for any busy one. A dead holder sends nothing, and is still reported after 20 s.
A holder that crawled and then breaks a stalled call off is waited for too. An origin is left out, so that a station still turns to the other one.

| Eight clients fetch six files of 100 kB each from one holder at 100 kbps | Runs in which a client gave up |
| --- | --- |
| Before | 14 of 100 |
| With partial handshakes taken for busy | 7 of 500 |
| And broken calls waited for | 0 of 300 |

TestALastHolderOfWhomOnlyAFewPacketsArriveIsWaitedFor fails without it. TestALastHolderWhoseLineIsFullGivesTheFileLater, in which a flood leaves room for no packet, is still expected to fail.
The cost is that a keeper which dies in the middle of a handshake is waited for a minute longer, and that a client's QUIC connections report each packet to a trace.
