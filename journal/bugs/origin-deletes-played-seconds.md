# An origin deleted seconds that viewers had played

**Found by** an outside test of known losses.

**How it showed.** The show was ended at a backup that was cut off. When the origins met, the first deleted 22 played seconds that still waited for keepers.

**Cause.** A chunk was set aside only if its time off air was assumed.

**Fix.** Every chunk that is signed and not archived goes to `maybe-on-air/`. It leaves the spool only once the disk has that copy. It is not published, since the operator had ended the show.

**Test.** TestAnOriginDeletesNoSecondThatItHasSigned.

**Cost.** Only the operator deletes that folder.
