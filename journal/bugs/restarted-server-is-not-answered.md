# A restarted server was not let back into a full show

**Found by** an outside test of the live tree.

**How it showed.** A 2 Mbps origin had two servers and 60 viewers without upload, and no relay was open. One server was down for 2 s. It stayed queued for the 30 s that were watched, and 23 of 51 viewers lost 13 to 26 s.
With an open relay, or with 30 viewers, it was back in 0.3 s.

**Cause.** The origin charges its lanes and its answers to orphans to the joiners' budget. While the server's orphans kept asking, that was always overdrawn, so no joiner got a whole answer, not even the one that would have ended the shortage.

**Fix** (`owes` in `internal/tree/admission/admission.go`). Joiners have a least rate of whole answers, the same as viewers in need, whatever else the origin sends.
A queued joiner that brings no room may use only half of that burst, so a long queue does not hide a server either. The rule for hosts that ask much applies as before, so a false claim of slots gains little.

| A server is down, and comes back | Before | After |
| --- | --- | --- |
| Real processes, 53 viewers, down for 10 s | It was still queued after 30 s, and viewers lost 417 s | They lost 24 s |
| Simulated, 120 viewers, down for 3 s, four seeds | It never came back, and 1,129 to 1,193 chunks were lost | 0 to 3 were lost |

On real processes, outages of 3 and 5 s did not show it in one run each, because the orphans were fed on credit for that long.

**Not chosen.** Answering only joiners that say they bring room. A server cannot say so until a whole answer has told it the stream's rate.

**Test.** TestARestartedServerIsLetBackIntoAFullShow, with and without a long queue.

**Cost.** While lanes alone use up the origin's share for messages, it sends up to a quarter of that share more, or 60 kbps if that is greater. In a rush, that much of the share goes to whole answers in place of referrals.
