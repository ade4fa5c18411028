# One unreadable note kept a sender from starting

**Found by** an outside test of the clients.

**How it showed.** With a read error on an earlier tape's note, the sender neither went live nor recorded.

**Cause.** Any error in reading the folder ended the start.

**Fix.** The sender goes on, and delivers that tape's seconds, whose headers say whose they are. It leaves the note alone and exits with 1, since it cannot know that it has found them all.

**Test.** TestAnUnreadableNoteStopsNeitherRecordingNorDelivery.

**Cost.** If the note can be read later, that start counts the delivered seconds as lost.
