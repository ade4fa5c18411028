# An end that is heard of after the closing shrinks the closed show

**Found by** an outside test of the archive's fixes. The release has it too.

**How it showed.** A cut-off backup was told to end the show and was switched off. The first origin went on, and was closed with `--give-up`. Once the backup ran again, the closed list had 9 of its 32 s.

**Cause.** Readers apply every record of an end, also one that reached the catalogue after the closing.

**Fix.** None yet, and none was built. Readers could ignore such records beyond the last checkpoint's entries, but later checkpoints also name the records that a closed archive still takes. So the closing itself would have to name its entries, which is a change of format.

**Test.** TestAnEndThatIsHeardOfAfterTheClosingTakesNothingFromTheShow is expected to fail.

**Cost.** None.
