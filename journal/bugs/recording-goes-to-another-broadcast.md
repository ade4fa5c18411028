# A recording went into another broadcast's archive

**Found by** an outside test of sending from the field.

**How it showed.** A sender recorded for one broadcast with its line down. Its folder was then used with another link. All 180 frames were archived there and deleted, with exit 0.

**Cause.** Only a tape that had met an origin had an owner. Any other was offered to whoever came next.

**Fix.** A tape names its broadcast from the start, and is offered only to that one. If it was recorded with another key, the sender asks the origin whether that key is another telescope's. A key that is nobody's was mistyped or replaced, and the new one takes the tape over, as the manual promises. `--accept` is the way out of a refusal.

**Test.** TestAnotherTelescopesKeyDeletesNothingOfATapeThatHasMetNoOrigin and TestAnotherKeyTakesOverATapeOnlyIfItsOwnIsNobodysOrTheUserSaysSo.

**Cost.** The uplink has a new version. A tape of the last release that has met no origin needs `--accept` if its key has changed. If a key is replaced before its tape has met an origin, any telescope of that broadcast can take the tape over.
