# A false age took the places of admitted viewers

**Found by** a reading of the fix for [places that were lost with the origin](places-lost-with-the-origin.md).

**How it showed.** For a minute after a restart, any peer that said it was in need and had been watching for an hour took the place of a leaf that had joined since.
It did so even when every earlier viewer was back, and as often as it asked.

**Cause.** The rule believed the age, and had neither a count nor a pace.

**Fix** (`internal/tree/downstream/awaited.go`). The origin counts the viewers that have come back, and a leaf gives way only while some are missing.
Leaves give way at most twice a second, as they do to heavy orphans.

**Tests.** The transcripts `return-only-the-missing` and `return-one-at-a-time`.

**Cost.** Several late viewers get their places half a second apart. A liar that also inflates the audience can still displace two leaves a second for that minute, as it can at any time by claiming a subtree.
