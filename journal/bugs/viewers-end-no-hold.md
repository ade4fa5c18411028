# A restarted origin refused the encoder though its viewers were there

**Found by** two outside tests. A backup that was started after the first origin had died stayed dark, which dbc555d6 did not. So did an origin whose remaining viewers were all on the small picture.

**Cause.** The hold read only the slice that viewers had shown to the acting root of the full picture. A standby sees those slices elsewhere, and its takeover keeps the other's clock, so they then passed for its own. The small picture's slices and children were not looked at.

**Fix.** The status has one figure, the highest epoch of another run that any peer has shown, in either role and either picture. Children of both pictures count as known peers.

**Tests.** TestABackupThatStartsAfterTheFirstHasDiedTakesTheEncoderOnAViewersWord and TestAViewerOfTheSmallPictureAnswersForARestartedOrigin.

**Cost.** An origin that has only had viewers of the small picture now holds its secrets at a restart, like any other.
