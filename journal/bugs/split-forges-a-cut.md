# A split made a cut that the operator never made

**Found by** an outside test of the whole system.

**How it showed.** West stood in for east, and the network then split for 6 s. Afterwards east counted as not wanted, and its sender deleted 35 s.

**Cause.** An origin that stood down kept its telescope on air by writing a cut to it.

**Fix.** Only the console cuts. The origin repeats a note of what is on air instead, and only if its telescope outranks the other: the one that the operator cut to comes first, and stand-ins follow in the order in which they first stood in. Since that order is strict, two origins never answer each other for ever.

**Test.** TestASplitMakesNoCut.
