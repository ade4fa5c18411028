# After a clock was set back, telescopes that were never chosen were archived

**Found by** an outside check of the clients' record.

**How it showed.** The operator cut to east with the origin's clock an hour ahead. After a restart with the right time, all of west's seconds were archived, and came first in the export. West's earlier seconds got no answer.

**Cause.** Every choice was then dated in the future, and before the first choice all telescopes are wanted. The earlier seconds also seemed to be from the future, so they never grew old enough to refuse.

**Fix.** A choice that is dated in the future was made before the present. A second on the former clock gets its age by that clock.

**Test.** TestAClockThatWasSetBackMakesNoTelescopeWanted

**Cost.** None.

**Later.** A choice that was made after the setting still had no true date. It now has [a date and a clock of its own](choices-had-no-clock.md).
