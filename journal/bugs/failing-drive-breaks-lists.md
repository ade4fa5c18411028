# One keeper's failing drive broke long lists, pages and mirrors

**Found by** an outside test of the operator's tools.

**How it showed.** The nearest keeper's drive gave read errors. A long `ls` exited with 1, and a sound viewer's Archive page gave 503, though two keepers had everything.

**Cause.** A view chose its keeper by a question that is answered from memory, and had no other to turn to.

**Fix.** When a page fails, the view goes on at another keeper, from the same place among the names. The one that failed is passed over for five minutes. A peer's own catalogue is left in the same way. The other keeper must have the same entries, or be complete for the same time. A review found that check missing, so a list could have lacked files under the first keeper's claim.

**Test.** TestAViewTurnsToAnotherKeeperWhenOnesDriveFails and TestAViewThatLagsDoesNotStandInForOneThatFailed

**Cost.** A drive that hangs still costs one page 20 s in each five minutes.
