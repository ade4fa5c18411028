# A standby archived seconds of a telescope that was never on air

**Found by** an outside test of senders.

**How it showed.** East was on air, and lost only its path to the standby for 12 s. West stood in there, and two of its seconds were archived, though the operator had chosen east.

**Cause.** The standby matches its seconds with the show's by their fingerprints. Every other second of west had the fingerprint of one of east, as happens when two pictures differ only in their keyframes.
The standby then looked for a chunk of the show between two such seconds, but by its own dates for them, which were 1.25 s off. It found none, and took west's second for one that the show had missed.

**Fix.** It also counts from the acting origin's date for the matching second, by the time that its own feed took since then. And a stand-in, which goes back to its last keyframe, counts as no earlier than the end of that second.

**Failed attempts.** The second rule alone left 2 of 3 real runs failing. With both, a run still failed, because the false matches had made the standby move its dates between two seconds. It now uses the unmoved ones.

**Test.** TestAStandbyArchivesNoStandInThatTheShowDidNotNeed and the three tests after it. Three real runs, with three drops each, archived nothing of west.

**Cost.** None.
