# A recording on a sender's unchecked clock was placed with no word of doubt

**Found by** a reading of the documents.

**How it showed.** A sender's computer recorded with its clock an hour slow, and restarted before it had reached an origin. The archive had those seconds an hour early, and `export` exited with 0.

**Cause.** The sender told the origin that the dates were unchecked, but that mattered only if the show had been off air. Nothing of it was signed.

**Fix.** The chunk's record says so. `export` names those chunks as `date-unknown`, and exits with 1 unless `--order` is given. Any span of time gets a caveat.
An outside test found that `--accept` hid the mark, since one flag stood for both. The uplink now has two.

**Why the dates stay.** The restart ends the only clock that could have been compared. Refusing the seconds would leave them on one disk, and their owner could still not mend their dates.

**Test.** TestTheArchiveSaysThatARecordingsClockWasNeverCompared

**Cost.** Such an export needs `--order time` though the clock was right. On Windows, a restart of the sender counts as one of the computer.
