# One origin forgot the cut, the programme or a correction

**Found by** an outside test of the operator's tools.

**How it showed.** After a restart the first encoder to connect went on air. A restore from origin.key lost the title and markers. A moment corrected
with `archive mark` kept its old time for viewers.

**Cause.** The cut was not stored, nothing fetched the programme back, and markers went to the archive in one direction only.

**Fix.** The telescope on air is stored, and is put back on air when it sends. A restored origin fetches the notes from a returning viewer. Markers
and moments are [merged](../merged-decisions.md) in both directions.

**Test.** TestTheCutOutlastsARestart, TestTheProgrammeFollowsTheArchiveAndComesBackWithTheKeyAlone.

**Cost.** Another telescope is still on air until the right one has reconnected, since the alternative is no picture.
