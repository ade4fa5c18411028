# A stall made a narrow line pass for a wide one

**Found by** tracing a schedule of `umbra-lab random --lines` in which a viewer named the wrong parent.

**How it showed.** A relay with 2.6 Mbps on Wi-Fi timed a burst of 282 probes from its child, which filled its queue for 1.5 s. It then took the stream from two parents at once for 5 s, and fell 2.5 s further behind.

**Cause.** A viewer that knows its line to be narrow does neither. But it took any interval or burst that had come at twice the stream's rate as proof of a wide line, for good.
What a stall has held back arrives all at once, at any rate.

**Fix.** Both rates are taken over their time and the line's longest recent stall together.

**Tests.** TestAStallDoesNotMakeANarrowLineWide and TestABurstThatAStallHasBunchedUpProvesNoWideDownlink.

**Cost.** A wide line that stalls needs a faster burst to show that it is wide. With 12 seeds of that schedule, the chunks lost after admission fell from 319 to 219.

With this and [the rule for late children](joiner-beside-a-late-child.md), `narrow-relays` loses nothing after admission on seeds 1 to 7, where it had lost up to 57 chunks. It is now in TestClaims. On seed 5 a viewer still names the wrong parent, which was not traced.
