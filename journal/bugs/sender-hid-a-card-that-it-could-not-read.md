# A sender said nothing of a card that it could not read, or that hung

**Found by** an outside check of the clients' record, the first part by reading.

**How it showed.** If a card was mounted late and its folders could not be listed, the sender told the origin that it owed nothing, so `close` would not have waited. A disk that hung for 12 s brought no `send-disk` warning.

**Cause.** The ping left out that the folder was unread. The warning went by the seconds that waited in memory, and those leave it as soon as they are archived.

**Fix.** An unread folder counts as an undecided debt. The sender also warns when one piece of work on the disk has taken 5 s.

**Tests.** TestACardThatCannotBeReadMayOweSeconds and TestADiskThatHangsIsReportedThoughTheArchiveKeepsUp

**Cost.** None.
