# `--dry-run` left out a file that would undo a correction

**Found by** an outside test of the operator's tools.

**How it showed.** A frame and then its correction were added with one receipt. A dry run on the old copy said that nothing would be added. The real run made that copy the newest.

**Cause.** The dry run asked only whether the receipt had the file. `add` also asks whether it is the newest version.

**Fix.** Both use one function to choose, and the dry run says that the file would replace a later version.

**Test.** TestADryRunListsACopyThatWouldUndoACorrection

**Cost.** None. A dry run needs no network, so it still cannot know of a correction that is only in another receipt.
