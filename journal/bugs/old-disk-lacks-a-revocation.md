# An origin on an old disk let a revoked station in

**Found by** the developer of the backup's archive, who left a test that showed it.

**How it showed.** A station was revoked, and the three keepers that knew left. The origin was restored from an earlier copy, or restarted on a disk that had been too full for the revocation. With three new keepers, the station added a file.

**Cause.** Only an empty disk made the origin wait for the keepers that could hold a revocation. With any other it read those in reach.

**Fix.** The folder has a seal: an empty file, and another that is named by the first one's time of birth. No copy can keep that. The origin breaks the seal
at a revocation, and makes a new one once the disk has taken it. An origin that finds it broken recovers as from a lost disk.

The second test then failed now and then. The disk's roster can be a minute older than its checkpoints, so keepers that were still there seemed to have left before
the last checkpoint, and were not waited for. Every keeper that was there when the roster was saved now counts.

**Tests.** TestAnOriginOnAnOldDiskKeepsARevokedStationOut and TestAnOriginWhoseFullDiskMissedARevocationKeepsTheStationOut.

**Cost.** After a folder is copied to another disk, earlier stations wait until all but two of its keepers' hosts have answered, or are authorised again.
TestAFileAddedAgainAtARestoredOrigin relied on a restored origin admitting its old station among new keepers, which is this bug. It now authorises the station again, as the test for a lost disk does.

A snapshot of the whole disk keeps the seal. [Another check](snapshot-lacks-a-revocation.md) deals with that.
