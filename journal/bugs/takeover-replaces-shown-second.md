# A takeover replaced a shown second with one that was never shown

**Found by** an outside test of players.

**How it showed.** The first origin died a few seconds after a cut, or after a hiccup of one feed. The export then had a second of the wrong telescope, or skipped or repeated one.

**Cause.** The backup signs the last six chunks again for the archive. It counted their places back from one match, past chunks that differed, and the replay preferred them.

**Fix.** It signs again only chunks whose very pictures the other origin is known to have signed. They are marked as given to nobody, and the replay joins the two runs by content.

**Test.** TestATakeoverArchivesOnlyWhatTheOtherOriginShowed, TestTheShowIsWhatWasOnAir, TestTheShowChangesOriginsAtAKeyframe.

**Cost.** A planned hand-over archives the chunks since the last keyframe a second time, so that the replay can change origins there.
