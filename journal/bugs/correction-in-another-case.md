# A mirror kept a withdrawn file whose correction was named in another case

**Found by** an outside test of the fix for names that differ in case.

**How it showed.** `M31` was mirrored to a drive that ignores case, and withdrawn. Its correction `m31` had the same size and time, so the mirror kept the withdrawn bytes under the correction's name.

**Cause.** A name gets a later date when it has had other bytes. A withdrawal names its file only by a digest that keeps the case, so `m31` could not find it.

**Fix.** The withdrawal of a path with capitals comes with a second record, which has the digest of its lower case. A name's date counts the withdrawn versions of all its cases.

**Other options.** A longer name for the withdrawal itself would have hidden it from a keeper that is not yet upgraded. Marking the correction's name for good would have renamed it in every mirror.

**Test.** TestACorrectionInAnotherCaseGetsALaterDate failed for all three pairs of names without the fix.

**Cost.** Such a withdrawal takes two places in a record. One from an earlier release has no second record: withdraw that file again to add it.
