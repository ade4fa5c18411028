# Viewers were told of an end as if it were sure, though the other origin was silent

**Found by** the simulator.

**How it showed.** The show was reopened at a backup that was cut off. The first origin's viewers said "ended" for as long as the split lasted.

**Cause.** An origin cannot tell that from a backup that was switched off after the show, and said nothing of its doubt.

**Fix.** Its notes now carry `end_unsure` while the show is ended and the other origin is silent. `/status` has that, and the watch page says it in words.

**Test.** TestViewersAreToldThatAnEndIsUnsureWhileTheOtherOriginIsSilent.

**Cost.** The page also says so after an ordinary show, once the backup is switched off.

**What stays.** The state is still "ended", since [any other would last for ever](../off-air.md#what-a-silent-partner-leaves-open) after such a show, and players would never finish. A viewer whose own origin stops first gets no such note. It has exactly the messages of a show that is over, so it can only keep asking the other origin.
