# `/live.ts` began with a picture of any age

**Found by** a reading of the players' code.

**How it showed.** A player that was opened during an outage was given the last second before it, however long ago that was.

**Cause.** A new client started from the newest keyframe among the last three segments, whenever they had come.

**Fix.** A segment from before the stream stood still is given to a new client only for 3 s beyond its own length.

**Test.** TestANewTSClientIsNotGivenAPictureFromBeforeAnOutage

**Cost.** Such a player shows nothing until the stream is back.
