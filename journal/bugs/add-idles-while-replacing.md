# `add` stood idle for minutes while it replaced a holder

**Found by** a run on 56 machines, in which one station sent nothing for minutes.

**Cause.** A new holder pulled every piece from the two that remained, however slow those were, as long as a pull took under 15 s. This explains such a pause, but that run was not repeated.

**Fix.** Once a holder has needed over a second for a piece, the station sends pieces too, if it has upload to spare.

**Test.** TestADepositSendsPiecesItselfWhileTheOtherHoldersAreSlowToGiveThem. With pulls of 14 s, a shelf of 24 MiB took 126 s before, and the test now allows 45 s.

**Cost.** Part of such a shelf leaves the station twice.
