# The console called seconds lost that their sender had delivered again

**Found by** an outside test of the operator's day.

**How it showed.** A sender's late seconds waited at an origin that then lost its disk. The sender brought them to the other one, whose console said for good that 9 s were lost.

**Cause.** The other origin knew them only by their numbers, and a second that is brought again gets a new one.

**Fix.** An origin no longer reports a sender's unseen seconds as waiting. The sender keeps them, and its own debt holds the archive open. Leaving out only late seconds still left one, which an earlier attempt showed.

**Test.** TestTheOtherOriginIsNotToldOfSecondsThatTheirSenderStillHas.

**Cost.** The other console shows them under the sender, and not as waiting. If the origin restarts before it loses its disk, they are counted as before.
