# `get` by name gave an older version while a slow origin knew the newer

**Found by** the project's own tests, one of which asserted it. It takes keepers that are cut off from the origin and from the newer version's holders.

**Cause.** A search waited 0.3 s for the origin if all keepers answered, and never over 1.2 s.

**Fix.** For files that are asked for by name, it waits as long as any call does.

**Test.** TestASearchByNameHearsASlowOriginAndOtherwiseSaysHowOldItsAnswerIs. **Cost:** with the origin off, `get` by name waits 5 s for it, in place of 0.3 to 1.2 s.

**What cannot be fixed.** With the origin off too, nobody in reach has heard of the newer version. A client then gets the same answers as if the origin had been retired
at its last checkpoint, which is the normal state of an old archive. Failing the one would fail the other, so the list says what it is complete for, and exits with 0. The same test shows this.
