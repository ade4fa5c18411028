# Slots that the backup lent to viewers in need went to joiners

**Found by** an outside test of two origins, on real processes.

**How it showed.** Two equal origins had 12 viewers without upload, and six in the queue. The operator doubled the rate, so half of the viewers moved to the backup. In 9 of 9 runs, 2 to 4 joiners were then let in.
In five of those, viewers who had been watching lost up to 11 to 33 s each. With nobody waiting, the same raise cost nothing.

**Cause.** One viewer in need made the origin that stands by open all its slots, and it then issued permits for them like any relay.

**Fix** (`Lends` in `internal/tree/local/slots.go`). The weaker origin's slots count as kept, like those for viewers that have yet to return after a restart. It issues no permits, and takes no joiner or climber into them.
In three reruns, and in one in which a relay died instead, no joiner was let in and nothing was lost. Seeds 1 to 100 of `random --backup` lose 897 chunks after admission, against 900.

**Test.** TestSlotsThatTheBackupLendsGoToNoJoiner.

**Cost.** Joiners wait beside the backup's free slots, as they do while it lends none. An origin with the higher upload still relays for anybody while it stands by, because its children stay when it takes the show back.
