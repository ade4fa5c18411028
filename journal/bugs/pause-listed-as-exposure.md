# The replay listed a pause of the encoder's clock as a long exposure

**Found by** a review of the replay.

**How it showed.** After a pause of 12 s, one chunk of a second was listed as 13 s long.

**Cause.** The dates leap when the pause is forgiven. The playlist is made from dates alone, and only a break tells it that a leap holds no video.

**Fix.** A pause of over a second is forgiven at the next keyframe, which becomes a break.

**Other options and wrong turns.** Taking every lone long step for a pause would be wrong for frames that the encoder dropped, and for a single long exposure.

**Test.** TestTheDatesLeapOverAPauseOfTheClockAtABreak.

**Cost.** Viewers say `behind` for up to one keyframe interval longer after such a pause.
