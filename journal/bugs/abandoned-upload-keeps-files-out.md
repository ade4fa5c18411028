# An abandoned upload kept new files out for 14 days

**Found by** an outside test of the archive.

**How it showed.** A video was too large, and was given up. The archive listed nothing, and had no room for 40 MB.

**Cause.** Only listed extra copies gave way to a new file.

**Fix.** So do uploads that have had no ack for 45 s, unless the program that wants the room sent them itself.

**Test.** TestAnAbandonedUploadGivesWayToANewFile.

**Cost.** On full keepers, one station can push out another's unfinished file, which then sends those parts again.
