# The two origins read each other's archive

The origin that stood by refused every call, and followed the archive only through keepers. Five bugs came from that one choice:
a revocation that did not hold, chunks that were never archived, a backup that refused stations, and two consoles that said false things.

The two now keep in touch directly, whichever acts (`internal/archive/registrar/partner.go`).

- Three times in a tick they swap a report of about 100 bytes. It has what no keeper can know: the chunks that wait or were lost,
  the entries that were signed and never announced, and whether the origin is recovering from an empty disk.
- Once in a tick each reads the other's roster and catalogue, with the calls that keepers use.
- A record, such as a revocation, is sent to the other origin while it is sent to keepers.

The backup's link always names the first origin, so the backup searches, and the first learns its address from the call.
An origin with no backup makes no call. The two have one key, so a report names its run, by which an origin knows its own.

Two other designs were considered and not built.

- Putting this into the beacons would tie the archive to the tree, and a beacon has no room for a catalogue.
- Letting the origin that stands by answer keepers would make them take it for the one that acts. It would not help a first origin whose address no keeper has.

The cost is one open connection, and a roster's digest of 16 bytes a keeper in each direction, once in a tick.
