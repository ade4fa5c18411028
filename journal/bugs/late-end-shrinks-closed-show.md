# An end that is heard of after the closing shrinks the closed show

**Found by** an outside test of the archive's fixes. The release has it too.

**How it showed.** A cut-off backup was told to end the show and was switched off. The first origin went on, and was closed with `--give-up`. Once the backup ran again, the closed list had 9 of its 32 s.

**Cause.** Readers apply every record of an end, also one that reached the catalogue after the closing.

**Fix.** The closing now copies the settings that say what was on air, under keys of their own, before it signs the last checkpoint. Readers of a closed archive go by those copies. Origins never see them, and still learn of a later end.
Naming the closing's entries would not do, since later checkpoints also name the records that a closed archive still takes.

**Test.** TestAnEndThatIsHeardOfAfterTheClosingTakesNothingFromTheShow.

**Cost.** One more record at the closing. An archive that the fifth release closed has no copies, and is read as before.
