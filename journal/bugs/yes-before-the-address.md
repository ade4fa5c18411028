# A yes from before the page was connected held on the next network

**Found by** an outside test of phones. A user said yes at home before the origin ran, walked outside, and the phone relayed over mobile data.

**Cause.** A yes was tied to the first address that the page ever learnt, however late that came.

**Fix.** A yes lapses unless the page learns its address within 10 s. The page then asks again when room is short.

**Test.** TestAYesLapsesIfThePageCannotTellWhereItWasGiven.
