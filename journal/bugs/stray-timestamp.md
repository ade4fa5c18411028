# One stray timestamp in sixty halved the show's speed

**Found by** an outside test with odd encoders. With a picture 2 s early now and then, the show stood still each time. With 5 s, viewers said "behind".

**Cause.** The pace, the lead and the timeline each took the step back for a jump of the clock, and the step forward for time.

**Fix.** The stamp is mended once, before all three. A picture that leaps waits for the next, and goes between its neighbours if that one continues the old line. A slow camera's picture never waits, nor one that took as long as its stamp says.

**Test.** TestAStrayTimestampChangesNothing

**Cost.** The first picture after a true jump goes on one frame later. Two strays in a row, and one that is under 20 frames ahead, are not mended.
