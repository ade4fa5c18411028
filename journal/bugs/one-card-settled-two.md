# Delivering one of a sender's cards settled the debt of both

**Found by** reading the list of debts.

**How it showed.** A sender's card was swapped during a drop, and the sender was killed. A later run delivered the second card, and the origin then waited for nobody. `close` would have shut the first card's seconds out.
The same list kept a debt for good if its recording was delivered with `--accept` under another telescope's key.

**Cause.** An origin kept one debt for each run, and settled it as soon as a sender of that telescope asked about any second of that run.

**Fix.** A debt is that of one run on one card. Each ping names the card that its figures are for, the cards that the run has left, and whether those still have something.
A tape's note names its card, so a later run answers for exactly that part, wherever it was copied to and whichever key it uses. Questions settle nothing, and a move to a card no longer needs a new connection.

**Other option.** The second card's note could have said that the tape is not whole. Its sender would then fail for good, since that card never learns that the other was delivered.

**Tests.** TestTheOriginWaitsForBothOfASendersCards, TestTheDebtOfTwoCardsOutlastsTheDeliveryOfOne, TestACardThatWasLeftEmptyOwesNothingUntilItIsUsedAgain, TestARecordingThatIsAcceptedForAnotherTelescopeLeavesNoDebt and TestEachCardThatATapeHasLeftIsNamed

**Cost.** The uplink has a new version, and a ping is about 10 bytes longer.

**What nobody can know.** If the line is down from the swap until the sender dies, no origin has heard of the second card. The first card looks exactly as it would after a crash, so a run on it alone settles all that is known.
