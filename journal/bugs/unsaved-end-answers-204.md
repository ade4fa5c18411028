# An end that the disk had refused answered 204

**Found by** an outside test of suspected losses.

**How it showed.** On a failed disk a title answered 507, and the end 204. After a restart the show was live.

**Cause.** The end and the reopening dropped the error of the write.

**Fix.** They answer 507, like every other control.

**Test.** TestAnEndThatTheDiskRefusesIsNotCalledDone.
