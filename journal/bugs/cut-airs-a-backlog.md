# A cut to a telescope that had just reconnected aired its backlog

**Found by** an outside test of takeovers.

**How it showed.** Viewers saw a picture that was 13 s old, and the export had those seconds twice.

**Cause.** A cut that was waiting for the telescope fell on the first keyframe of its queue.

**Fix.** While the telescope on air has pictures, a cut passes over keyframes that are late and catching up. An encoder that was running before it connected must show one interval at its own pace, since its lateness may not be known.

**Test.** TestACutToATelescopeWithABacklogWaitsUntilItHasCaughtUp.

**Cost.** A cut to such an encoder comes one keyframe later.
