# A restored copy said that nothing was lost

**Found by** an outside test of the operator's tools.

**How it showed.** The copy was from after a rehearsal's end. Up to 20 s of the real show died with the disk, and the console had no loss, known or unknown.

**Cause.** The copy's own record said that the show had ended.

**Fix.** A start on a copy counts as one loss of unknown size, like a start from the key alone.

**Test.** TestTheOperatorVouchesForAMovedOriginOnTheConsole.

**Cost.** A folder that was only moved gets that count too, since it looks the same.
