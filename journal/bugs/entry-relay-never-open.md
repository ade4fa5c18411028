# An entry relay that many had asked was taken for a NAT

**Found by** an outside test of the live tree, on real processes.

**How it showed.** 56 phones opened the link before the show. 50 of them then queued beside the 275 slots of the relay that the link named.

**Cause.** Each answer counted as a contact that could have opened a NAT. The list held 48 hosts, and once it had overflowed nobody was a stranger.
A longer list alone would not do, since everyone asks an entry peer.

**Fix** (`internal/net/nat/contacts.go`). An answer only renews a contact that exists: the question got in before anything was sent. The list holds 4,000 hosts.

**Tests.** TestAnEntryPeerThatEveryoneHasAskedFindsThatItIsOpen, TestManyContactsLeaveOthersStrangers and TestAnswersKeepANATOpen.

**Cost.** None that was measured.
