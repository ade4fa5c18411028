# An end or a reopening was confirmed before any other computer had it

**Found by** the simulator (schedule 13431), and by reading the documents.

**How it showed.** The control answered 204, its origin failed for good, and the other origin went on as before.

**Cause.** The control waited a second for the others, and then reported only the disk's failure.

**Fix.** If the broadcast has a backup or keepers, the control succeeds only once the other origin or one keeper has the decision. Otherwise it answers 507, which already meant "in effect, but not saved". A status of 4xx would say that nothing was done, and `curl --retry` would repeat a 503 or 504, perhaps over a later decision.

A tester found that the console wiped that answer within a second. So a warning now stands until another computer has the decision.

**Tests.** TestAnEndIsConfirmedOnlyOnceTheOtherOriginHasIt and TestAnEndIsConfirmedOnceOneKeeperHasIt.

**Cost.** The answer takes up to 4 s while nobody answers. After a takeover with no keepers it is always 507.

**What stays.** An origin that can send nothing, and never returns, takes the decision with it. To the other origin that equals a button that was never pressed. Refusing the decision would only keep the operator from stopping the show at that origin.
