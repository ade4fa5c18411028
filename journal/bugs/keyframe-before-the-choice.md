# The keyframe of wanted seconds was not wanted

**Found by** a load test of the whole system, after faults at both origins.

**How it showed.** `export` left out two played seconds of a stand-in as `no-keyframe`. The console counted three lost chunks.

**Cause.** A stand-in goes on air from its last keyframe, which is older than the note of that choice. If the origin then loses those chunks, the sender offers them again.
Each second was judged alone, so the keyframe's was not wanted and the next ones were. The same happened with no fault at every cut between keyframes, where `export --telescope` could not decode the first seconds.
That run's record was not kept, so this cause comes from reading, and from the second case in `send/faults`.

**Fix.** An origin wants a second if it has the next one of that tape, and that begins with no keyframe. A sender sets no second aside while one that depends on it is undecided.
The replay now also brings in a displaced keyframe for seconds that came late, since those may have been played.

**Tests.** TestTheSecondThatAnArchivedOneDependsOnIsNeeded, TestAnUnwantedSecondStaysWhileOneThatDependsOnItMayBeArchived and TestALateSecondInTheShowHasItsKeyframe

**Cost.** The archive can have up to one keyframe interval of a telescope from before the cut to it, but nothing from off air. A reserve owes each second until its next keyframe, for at most ten chunks more, so `close` can wait that long after an end.
The replay can step back by a keyframe interval before late seconds, which `export` names.

**Faults of the fix.** An outside test found that step back unnamed, and a slow camera in reserve warning that nothing was archived. A refusal now counts as an answer.
