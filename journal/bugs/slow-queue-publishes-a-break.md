# A queue on a tight or stalling line published a break

**Found by** an outside test of encoders. After a restart with `--reopen`, viewers played 9 s of the break and called pictures of 16 s live, and the archive kept them. It took a line with a tenth to spare, or a stall of 2 s in the drain.

**Cause.** The look at a new connection took a gain of under 20% for real time, and took a silence for the queue's end. The restart had cost the origin the dates of the earlier connection.

**Fix.** The origin keeps each encoder's epoch in `encoders.json`. An encoder that it does not know must be level for a second, and must not be paced by its bytes. A look that ends while the lead still moves leaves every picture in doubt. [The design](../what-ingest-may-drop.md) has the other options.

The slicer dropped a doubtful second uncounted if the break was over a minute long. It now sets aside each one that came on air. And a takeover signed the seconds in its buffer with no look at their doubt. Both were found by reading.

**Wrong turns.** The doubt first ended when the lead had not risen for 4 s, which a stall of 6 s also brings about. It now needs 4 s of pictures that are on time.

An outside test of this fix found three faults in it. A slow camera was always in doubt, since its second picture gains on a first that has waited for the connection. A restarted encoder got its last run's epoch, so that now says how far the stamps had got.
And the doubtful queue of a telescope that was never on air was set aside as owed. Their tests are TestASlowCameraWhoseFirstPictureHasWaitedIsInNoDoubt, TestAnEpochIsNotGivenToAnEncoderWhoseTimestampsHaveGoneBack and TestADoubtfulQueueFromBeforeTheStartIsSetAsideOnlyForTheChosenTelescope.

**Tests.** TestAQueueHasItsTrueDatesAfterARestart, TestNoPictureOfAnUnknownEncodersQueuePassesForYoungerThanItIs, TestWhatOnlyMayHaveWaitedSinceATimeOffAirIsNeverDroppedUncounted and TestATakeoverSetsAsideWhatMayBeAQueueFromOffAir.

**Cost.** Such a look lasts up to half a second longer. One case stays a known issue.
