# An old copy of a closed archive's origin archived a show that the closed list lacks

**Found by** an outside test of suspected bugs, which showed it for files.

**Cause.** Files waited until the origin would know of a closing, but the show did not.

**Fix.** An origin whose disk is known to be a copy or empty keeps the show's seconds on that disk until its earlier keepers or the other origin have answered, or the operator has run `vouch --not-closed`. A mark keeps that word across restarts. Such an origin [needs its operator anyway](old-secrets-from-own-computer.md) before it takes an encoder.

**Test.** TestAnOldCopyAmongNewKeepersArchivesNoShowAfterTheClosing.

**Cost.** If the earlier keepers are gone, the show is on one disk until the operator acts. The console says what to do.

**What stays.** A snapshot of a whole disk [equals a plain restart](../what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart), after which the show must be archived with no operator.
