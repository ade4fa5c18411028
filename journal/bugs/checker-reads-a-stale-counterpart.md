# The simulator's checker read the other picture's slots too early

**Found by** TestTheReplayHasTheFirstSecondAfterAReopening, on seed 41 of its schedule, once fixes to the archive had dealt that anew. It said that a relay had sent a child away "though it still has its 0 slots".

**Trace.** The relay shared its line with another viewer, lost the verdict on who uses it, and sent the children of both pictures away in one step. That is a shortage, which the rule allows in so many words.
The rule asked whether the small picture had slots left, and took the figure from its last look. The full picture's node is judged first in each step, so that figure was still 6.

**Fix.** The checker asks the other node for its slots at that moment. The rule, the schedule and the seeds are unchanged.

**Test.** TestARelayThatLosesItsLineIsJudgedByBothPicturesAsTheyAreNow. It also shows that the same dismissal is still a breach if the small picture has kept its slots.
