# The replay left out a second that 17 viewers had played

**Found by** the last outside check of the clients' record, in one of eight runs.

**How it showed.** The first origin restarted on an empty disk, and could send nothing for 12 s. Then the backup could send nothing, and the viewers moved to the first. Their clocks were three days apart.
The first origin's first four chunks were listed as `not_seen_live`, though 17 viewers played them. The replay had six frames of the backup's stand-in in place of the fourth. `export` called that `displaced`, and exited with 0.

**Cause.** An origin marks a chunk as unseen when it begins it, and viewers who come later can still fetch it. Readers undid that mark only after an earlier seen chunk of the same run. Reading found four more ways to the same loss:

- Readers counted back from the next seen chunk, which is too late after a long exposure or a hole in the archive.
- An export of a span did not see the chunks after it, which show that viewers came.
- An origin asked only the full picture's tree whether it had children.
- `ls` and the pages went by the raw mark.

**Fix.** `chain.CaughtUp` decides once, from the whole show, and every reader goes by it. It counts back from the last unseen chunk, in any run.
Only the copies that a takeover begins with are left out of that, so a takeover never marks the first chunk that it shows. Children in either picture count.

**Attempts that were dropped.** A field in the record could tell a chunk that nobody could fetch from one that nobody was known to. But a browser's list gives one record for a whole stretch of chunks, and earlier archives would keep the bug.

**Tests.** TestTheReplayHasWhatViewersPlayedWhereverTheyWent failed on 36 of 200 seeds, and now fails on none. The others are TestARunThatBeginsUnseenKeepsWhatItsFirstViewersFetched, TestViewersWhoComeDuringALongExposurePlayIt,
TestAPartOfTheShowKeepsWhatViewersCaughtUpOnAfterIt, TestChunksThatOnlyViewersOfTheSmallPictureGetCountAsSeen and TestTheFirstChunkThatATakeoverShowsIsNotMarkedAsUnseen.

On real processes, each origin was cut off with one sender in turn, and the first was restarted meanwhile. Before the fix, both runs had one or two played seconds `displaced`. After it, neither had.

**Cost.** A fork can have up to 9 s that nobody saw. Seconds that went only to the archive lose the label "not seen live" if their run had viewers within 9 s, and the pages then say only when they were recorded.

**What stays open.** If the origin fails before it has begun another chunk, no record shows that viewers came (TestTheReplayHasWhatViewersFetchedJustBeforeTheirOriginDied).
Its chunks then look exactly like those of an origin that was cut off with nobody and gave way. Keeping the end of every such run would put 9 s that nobody saw into the replay after each of those splits, which are far more common.
