# A gateway at its cap went on serving its small playlist, and an old end

**Found by** an outside test of gateways and players.

**How it showed.** The small playlist was stale by 44 s and rising. After a rehearsal's end, its playlist ended the players of the real show.

**Cause.** A resting peer told only the full picture that it was behind, and let "ended" stand.

**Fix.** It tells every picture, whatever its state was.

**Test.** TestARestingPeerCallsEachPictureBehindAlsoAfterAnEnd

**Cost.** A gateway at its cap answers 503 after a true end too.
