# A panic under an HTTP handler left a peer half changed

**Found by** an outside reading of the code.

**How it showed.** No input is known that causes one.

**Cause.** `net/http` and the encoders' sessions recover from a panic, also one that began inside the tree's turn.

**Fix.** A panic inside a turn ends the process, whoever called.

**Other options and wrong turns.** The same reading noted that a panic in the archive's tasks ends the live show. That stays so on purpose. Recovering would leave the catalogue or the count of acks half changed, and a wrong "archived" is worse than a crash, which a restart or the backup origin makes good.

**Test.** TestAPanicInATurnEndsTheProcess

**Cost.** Such a bug now costs a restart.
