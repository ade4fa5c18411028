# Video that SRT lost was counted nowhere

**Found by** an outside test of the encoders.

**How it showed.** Packets that SRT could not repair raised a passing warning. `chunks_lost` stayed at 0, and the console called the archive safe.

**Cause.** Only chunks were counted, and these pictures never became one.

**Fix.** After a loss, the step in the timestamps says how much is missing. What was on air at the origin that acts is added up, rounded up to whole seconds, and counted in `chunks_lost`.

**Test.** TestVideoThatWasLostOnTheWayIsCounted.

**Cost.** One lost picture counts as a second, until the losses add up to more. Pictures that came, but refer to a lost one, are not counted.
