# Viewers were told a backup's private address, and followed no takeover

**Found by** an outside test of the tree behind routers.

**How it showed.** The link was shared before there was a backup, which then ran on a home line with its port forwarded. When the first origin died, every viewer stayed behind for good. The console had said that they would follow.

**Cause.** Without `--advertise`, the backup named itself by its interface's address, in beacons and so in bulletins. Viewers of a public broadcast refuse a private address.
The backup also added that address to its link, which made the broadcast a private one for all who used that link.

**Fix.** An origin with a private address, which the other sees at a public one, names itself by that and by its own port. A backup of a public broadcast leaves private addresses out of its link,
and the Backup card gives the link with the router's. If the two see each other only at private addresses, the console says that no viewer would follow.

**Cost.** The link in such a backup's `ready` event does not name it. Its start can take a second longer, to look up the link's names.

**Limit.** Nothing checks that the router forwards the port.

**Tests.** TestViewersFollowABackupThatKnowsOnlyItsPrivateAddress and TestABackupsPrivateAddressIsOnlyInTheLinkOfAPrivateBroadcast.
