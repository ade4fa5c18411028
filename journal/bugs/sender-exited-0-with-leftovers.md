# A sender said that nothing was owed while sound or pictures were only on its disk

**Found by** a review of what exit 0 promises.

**How it showed.** A camera's sound outlasted its picture, or a sender was killed before a connection's first sound. That went to `not-archived/`. The sender then said "Nothing is owed", exited with 0, and let `close` go ahead.
Sound from off air went to the same folder, with the advice to add it to the archive.

**Cause.** Only the spool had a say in the exit and in the debt.

**Fix.** The files count as owed until the user deletes them. Sound is marked as from off air, and does not count, if an origin that acts has said "ended" without a break since before the last second was made. For all other files, the advice says that they may be from off air.

**What an outside test of the fix found.** Any encoder that hangs leaves a frame or two of sound, so its sender failed. Under a second is now kept, and is no debt. A swap of cards forgot the first one's files, which are now remembered by card.

**Not done.** The sender could add the files to the archive itself, but it has no station's key, and could not tell whether they were on air.

**Tests.** TestASenderDeliversOrOwesTheSoundThatNoPictureCarriedUnlessItWasOffAir, TestTheLeftoversOfACardThatWasTakenOutAreStillOwed, TestAnEncoderThatHangsLeavesOnlyABriefSound and TestOnlyFilesThatMayBePartOfTheShowWait

**Cost.** A slow camera with sound that is stopped on air leaves such a file. Its user must then delete that and run the sender once more, or close with `--give-up`.
