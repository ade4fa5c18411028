# Ordinary frames were listed under the wrong time

**Found by** an outside test that imitated what users of other programs have reported.

**How it showed.** INDI's SER files, and FITS dates with slashes, a scale in brackets, `+0200` or a second of 60, got the time of their last change with no warning. `TT(TAI)` was 69 s late, and an `MJD-OBS` made from a date gave midnight.

**Cause.** Four fixed layouts were tried on the first card that was not empty. SER was known by one name.

**Fix.** The date, the time of day, the zone and the scale are read apart, from every card, and an extension inherits the first unit's cards. A SER file is also known by a size that fits its header exactly. `add` warns of a time that it cannot read.

**Other options and wrong turns.** `02/08/2027` has two readings, so it gets the warning and no guess.

**Test.** TestOrdinarySpellingsOfATimeAreRead and TestAddSaysWhenAFramesTimeCannotBeRead

**Cost.** Frames that were listed wrongly stay so until they are added again.
