# A sender's unwanted seconds filled a drive that others use

**Found by** an outside test of senders, as a lead.

**How it showed.** A reserve keeps 0.9 GB an hour in `not-wanted/`. By the code, a camera that saves its own files to that drive would find it full.

**Cause.** The sender made room only once one of its own writes had failed.

**Fix.** It deletes the oldest of those seconds while under 2 GB are free, or under a twentieth of a small drive. It never deletes a second that it owes.

**Test.** TestUnwantedSecondsLeaveOtherProgramsRoomAndOwedOnesDoNot

**Cost.** On a drive that is already so full, no unwanted second is kept. The sender warns of each that it deletes.
