# Dual-stack viewers forgot an address family

**Found by** an outside test of the live tree, on real processes.

**How it showed.** After a restart of the origin, viewers believed that they had only IPv6, and lost chunks beside free room. Two in one home both relayed.
A relay that joined during a 12 s outage of IPv6 offered no IPv6 address for 40 minutes.

**Cause.** An answer in the other family looked like a move, and replaced all that was known. Lines were claimed in whichever family the viewer happened to ask in.
Three lost questions were final.

**Fix.** Such an answer only swaps the two addresses. A viewer that knows only IPv6 asks over IPv4 as well. Lines are claimed over IPv4 where there is that.
Unanswered questions are repeated after 15 s, and then less and less often.

**Tests.** TestAnAnswerInOneFamilyLeavesTheOtherAlone and TestARelayFindsItsOtherFamilyAfterAnOutage.

**Cost.** One more question to the origin from each viewer that first reaches it over IPv6.
