# `add --watch` exited with 0 though frames had been replaced before they were archived

**Found by** an outside test of cards in the field.

**How it showed.** Five frames waited while the line was down. They were moved away, overwritten, or their card was swapped, and the next series got the same names. Nothing was reported.

**Cause.** Any file at the same path passed for the one that waited. The scans during a pass also left that pass's own files out.

**Fix.** There is one list of waiting files, and every scan accounts for each of them in one function. A file is known again by its inode and birth time, and by samples of its bytes, which also work on cards. The two other lists are gone.

**Other options and wrong turns.** Calling every change at the same size a replacement would fail each capture that writes its header last, or that fills room which it has reserved. So the samples leave out the ends, and blocks of zeroes.

**Test.** TestAWatchAccountsForEachFrameWhileItsLineIsDown

**Cost.** Three reads of 1 KiB for each state of a waiting file. A note that is rewritten while it waits for the line now counts as failed, since that version was never archived.

**Afterwards.** A tester of the fix broke the first form, three samples of 1 KiB, in three ways. On a black sky all three were zero. A header that grew by a block shifted them, and so did fail. And on a card, a capture that grew and was renamed between two scans failed. There are now seven samples of 16 KiB, which are also sought after a shift, and in newer files. See TestTwoPicturesOfTheSunOnABlackSkyAreToldApart and TestACaptureThatIsRenamedAsItEndsIsKnownOnACard. Two frames that agree in all seven samples still pass for one.
