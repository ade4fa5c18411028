# An end and a reopening left seconds out with no gap

**Found by** an outside test of players, with a camera that sends one picture a second.

**How it showed.** After "End broadcast" and "Go on air again", `/played` went on with the next number. Players decoded pictures whose keyframe they had never had.

**Cause.** No number was used up while the broadcast was ended. With an ordinary encoder the end falls inside a chunk, whose number made the gap by chance.

**Fix.** Every chunk of the source uses up a number, and so does a reopening, in case the source sent nothing meanwhile.

**Test.** TestAnEndLeavesAGapAndKeepsNothingThatWasMadeMeanwhile, TestAReopeningLeavesAGapEvenIfNothingWasSent.

**Cost.** None.
