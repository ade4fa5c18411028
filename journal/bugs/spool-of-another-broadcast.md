# A trial's video went into the real archive

**Found by** an outside test of the operator's tools.

**How it showed.** An origin's folder was copied over one in which a trial had run without keepers. The origin archived the trial's chunks for good.

**Cause.** A waiting chunk's file did not say whose it was.

**Fix.** It has the broadcast's key, and another's file is left alone.

**Test.** TestAWaitingChunkOfAnotherBroadcastIsNotArchived.

**Cost.** A file that an earlier release wrote has no key, and is still archived.
