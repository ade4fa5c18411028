# A parent flooded a narrow line whose reports came out of order

**Found by** tracing the schedules that still lost chunks once [no copies were sent](copies-fill-the-line.md).

**How it showed.** A viewer with 2.6 Mbps on Wi-Fi had a full queue of 1.5 s for many seconds. Its parent's limit for it stood at 47,000 Mbps.

**Cause.** A report that a later one had overtaken showed fewer bytes than the last, which passed for a count that had wrapped. Three smaller faults were beside it:

- Rates were taken over the time between two reports' arrivals, so a stall on the way back inflated them.
- The first report after a move covers a time in which little has arrived. The parent cut a line that was known to carry 2.6 Mbps to 0.7.
- Children that each got 1.2 times the stream, through their own full downlinks, counted as witnesses against the parent's uplink. One relay cut its figure from 17.7 to 10.5 Mbps.

**Fix.** Overtaken feedback is not used. Feedback carries the child's clock. A new path starts from the rate that the child states.
A child that gets 1.1 times the stream is no witness.

**Tests.** TestReportsThatAreHeldUpDoNotInflateTheRate, TestAMoveDoesNotCutANarrowLineBelowTheStream and TestJoinersThatFillTheirOwnDownlinksDoNotCutTheUpload.

**Cost.** Four bytes in each report.

**Tried.** Letting a limit grow to only 1.15 times what has arrived, in place of 1.27, gave 21 breaches in 216 hard schedules, against 16.
