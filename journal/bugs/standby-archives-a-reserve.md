# A standby archives seconds of a telescope that was never on air

**Found by** an outside test of senders. The bug is still open.

**How it showed.** East was on air, and lost only its path to the standby for 12 s. West stood in there, and two of its seconds were archived, though the operator had chosen east.

**Cause.** The standby matches its seconds with the show's by their fingerprints. A log showed that every other second of west had the fingerprint of one of east, as happens when two pictures differ only in their keyframes.
The standby took west's seconds in between for ones that the acting origin's feed had missed.

**Failed attempt.** The first guess was that a stand-in goes back to its last keyframe, and so is dated before the show's next chunk. A unit test showed that this too gets a second archived.
But with a rule against it, 2 of 3 real runs still failed, so that rule was not kept. The origins would have to compare which telescope each chunk is from.

**Test.** TestAStandbyArchivesNoStandInThatTheShowDidNotNeed is expected to fail.
