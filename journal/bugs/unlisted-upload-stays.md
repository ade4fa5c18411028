# An upload that was acknowledged and never listed took room for good

**Found by** the design of [deletion](../archive-deletion.md), which named it as a cost.

**How it showed.** The origin collected acks for an upload and signed no entry, and its station never came back. Three keepers of 11 MB then held 7 MB each that nobody could fetch, and `add` of a new 4 MB failed.

**Cause.** An ack removes the mark that lets a keeper delete an upload, since the entry may be on its way. Only a retiring keeper could do without that mark, by a current list.

**Fix.** Any keeper now can. It does so when it would for an upload with no ack: after 14 days, or after 45 s if another program's upload needs the room.
That is safe because an item is archived only once each of its three holders has the entry and then vouches for the shelf, which a keeper refuses while it tries to delete it.
Waiting seconds of the show and halves stay, since a keeper may have the only copy of a second.

**Tests.** TestAnUploadThatWasAcknowledgedAndNeverListedGivesWayToANewFile and TestAShelfThatNoEntryEverListsIsLetGo fail without it.

**Cost.** A station that returns after its room was taken sends that shelf again. With the origin off and the archive not closed no list is current, so the upload stays, and the keeper asks again each day.
