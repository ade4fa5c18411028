# A keeper could never retire with an upload that nobody takes

**Found by** the project's own expected failure.

**How it showed.** [An unlisted upload with no warrant](retire-stuck-on-unlisted-chunks.md) could be neither handed over nor deleted.

**Cause.** Its entry might have been out of reach.

**Fix.** A current list rules that out. A retiring keeper vouches for nothing, so no later entry can be archived on its copy either. It deletes the upload once the origin has confirmed its catalogue, or the archive is closed. With neither, it still keeps the data and says so.

**Test.** TestAKeeperRetiresWithAnUploadThatHasNoEntryNoWarrantAndTooFewHolders.

**Cost.** None.
