# A sender said that nothing was owed while sound or pictures were only on its disk

**Found by** a review of what exit 0 promises.

**How it showed.** A camera's sound outlasted its picture, or a sender was killed before a connection's first sound. That went to `not-archived/`. The sender then said "Nothing is owed", exited with 0, and let `close` go ahead.
Sound from off air went to the same folder, with the advice to add it to the archive.

**Cause.** Only the spool had a say in the exit and in the debt.

**Fix.** The files count as owed until the user deletes them. Sound is marked as from off air, and does not count, if an origin that acts has said "ended" without a break since before the last second was made. For all other files, the advice says that they may be from off air.

**Not done.** The sender could add the files to the archive itself, but it has no station's key, and could not tell whether they were on air.

**Tests.** TestASenderOwesTheSoundThatNoPictureCarriedUnlessItWasOffAir and TestOnlyFilesThatMayBePartOfTheShowWait

**Cost.** A slow camera with sound that is stopped on air leaves such a file. Its user must then delete that and run the sender once more, or close with `--give-up`.
