# A paused client blamed the network

**Found by** a review of the design, and shown by an outside test. `get` was paused for 9 s in its first handshake. On waking it exited at once, and said that nobody answers.

**Cause.** Its handshakes had timed out while it did not run, and its 8 s of patience had passed too. Every later question to the keepers had the same fault, since all go through `race`.

**Fix.** `race` wakes once a second anyway. If it ever wakes more than a second late and then fails, it runs again. So a failure is believed only from a try during which the process ran.

**Cost.** A client that is paused in every try takes six times as long to give up. The first form had no such bound, which a reader pointed out.

**Test.** TestAQuestionThatFailedInThePeersOwnPauseIsAskedAgain.

This may also be why one of 150 clients in TestEveryClientOfACrowdBehindOneAddressGetsTheFile was once told that nobody answers. That run left no trace.
