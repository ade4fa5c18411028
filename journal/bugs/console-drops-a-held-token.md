# A console that was open through a restart threw its token away

**Found by** an outside test of the pages. With all peers off, the console said "umbra does not answer" of a running origin, and then locked and forgot a token that worked a moment later.

**Cause.** The guard chose before its wait whether an earlier printed token needed one, and the page took every refusal for final.
The first symptom was not traced. It fits a browser that has the status poll wait behind the token's check, which asked for the same address.

**Fix.** `/status` says `token_held` while the origin cannot tell. The page then keeps its token, says why it is locked, and tries again each second. The check has an address of its own.

**Test.** TestAConsoleThatIsOpenThroughAHoldKeepsItsToken. It does not look at the first symptom.
