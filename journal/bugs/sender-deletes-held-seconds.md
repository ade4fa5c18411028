# A sender deleted seconds that it had recorded before the end

**Found by** an outside test of sending from the field.

**How it showed.** A file was sent faster than real time, and the show was ended. The sender deleted 25 s with no copy, and exited with 0.

**Cause.** It deleted what it had seen being made off air. But it went by the time at which a held second was due, not the one at which it was recorded.

**Fix.** That rule is gone. Only an archived second is deleted, and all others go to `not-wanted/`. A folder that is copied back from there is offered again.

**Other options and wrong turns.** Taking the hold into account would have mended this case, and left every other wrong verdict as harmful as before.

**Test.** TestDatesAloneDeleteNoPicture and TestUnwantedSecondsThatArePutBackAreOfferedAgain.

**Cost.** A telescope in reserve keeps 0.9 GB an hour, until the disk is full. The oldest of that then makes room.
