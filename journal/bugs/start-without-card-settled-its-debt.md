# A sender that started without its card settled the debt of that card's seconds

**Found by** an outside check of the clients' record.

**How it showed.** A sender started before its card was mounted, moved its recording there, and lost its power. It started again without the card, and found nothing. `close` then exited with 0, and shut 13 s out.

**Cause.** A later run on the same folder answers for an earlier one. The folder's id was read once, and stayed below the mount point when the recording moved.

**Fix.** The move deletes that id first. The run then takes the card's, and connects again to tell the origins. A run whose recording may be on two drives names no folder.

**Test.** TestTheRecordingMovesOntoACardThatIsMountedLateAndNeverBack

**Cost.** The move costs a drop of under a second. If the origins never hear of the move, and the run is killed with nothing left, `close` needs `--give-up`.

A later fix gave [each card a debt of its own](one-card-settled-two.md).
