# An origin on a snapshot, or on an early copy, let a revoked station in

**Found by** the project's own test for the snapshot, and by an outside test of the operator's tools for the copies.

**How it showed.** A station was revoked, the keepers that knew went off, and three others came. The station added files in three cases: the disk was rolled back to a snapshot;
the folder was restored from a copy made before any keeper had come; or from a copy that the third release had made, which has no seal.

**Cause.** Only a broken seal made the origin wait for particular keepers. And that wait ended with the first keeper that answered, if the copy's roster had under three.

**Fix.** Every start is taken for one on an old disk. Earlier stations wait until the origin has read the other origin, all but two of the hosts that have been keepers since the disk was written,
or three hosts that have gossiped ever since. The last rule keeps a large crowd usable, since three of its hosts are always away. A known copy also needs one keeper from before its start.
What the disk showed is kept in a file until then, so that a second start does not end the wait. The console warns meanwhile, which it also does for a folder that was only moved.

**Tests.** TestAnOriginOnASnapshotKeepsARevokedStationOut, TestACopyFromBeforeAllKeepersKeepsARevokedStationOut, TestARestartKeepsStationsWhileThreeHostsHaveStayedOn and
TestTheConsoleSaysThatAMovedFolderRefusesItsStations.

**Cost.** After a plain restart with three of the earlier hosts gone and under three that stayed on, earlier stations are refused until some return, the roster forgets them, or they are authorised again.
That includes a rehearsal's keepers that were on within the last day. Stations that were authorised before a folder with no keepers was moved must be authorised again.

**A wrong turn.** Whether a keeper had stayed on was first read from the uptime in its record. That is signed seldom, and a computer that is always on claims 20 hours at once. Keepers are now asked.
An earlier keeper was at first known only by the roster or a later checkpoint. TestTheOriginRestartsOutOfReach has a copy from a run of two seconds, which left neither, so one that has gossiped ever since counts too.

TestAnOriginThatDoesNotKnowWhatItForgot relied on an early copy admitting its old station among new keepers, which is this bug. It now authorises the station again.

## What cannot be fixed

Suppose that the revocation reached only keepers which came after the snapshot, and that these are off. The disk and every answer are then just as after a plain restart at which nothing was revoked.
To refuse the one is to refuse every station after every restart. That was wrong, as [a later entry](../sure-decisions.md) shows.
Two cases could be closed, at the price of stations that wait for good: keepers that the roster has forgotten, after 1 to 30 days, and three that gossiped only among themselves beyond a split.
