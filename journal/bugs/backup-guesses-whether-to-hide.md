# A backup guessed from its link whether to hide

**Found by** an outside test of the operator's tools, in both directions. With the link from an Archive page, the backup of a hidden origin ran in the open and called every keeper.
With an open origin on the port after an entry peer's, the backup hid behind a server that hides nobody, and never took over.

**Cause.** A backup hides if its link names an entry peer and the next port as an origin. Only `umbra archive link` kept the entry peers in an archive link. And one such pair of ports can be chance.

**Fix.** Every archive link keeps them. A hidden origin that expects a backup names both doors, so a link with only the first is ambiguous, and the backup asks for `--server` or `--advertise`.

**Cost.** Archive links are longer by their servers. A link from which somebody has cut `/entry/` still looks open.

**Tests.** TestAnArchiveLinkKeepsTheServers, and a case of TestAHiddenOriginRefusesFlagsThatCannotWork.
