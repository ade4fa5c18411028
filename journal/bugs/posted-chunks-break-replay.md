# Posted chunks broke the replay for good

**Found by** two outside tests: one ran the `hello` example of the docs before a show, and one fed `/played` to `POST /source`.

**How it showed.** The replay listed segments that could not be served, and players stopped at the first.

**Cause.** Every posted chunk was entered in the catalogue as a keyframe.

**Fix.** The entry says what the bytes hold: a keyframe, video that needs the chunk before, or no video. The replay leaves out the last kind, unless the show has no video at all.

**Test.** TestTheCatalogueRecordsHowAChunkStarts, TestTheReplayLeavesOutChunksThatHoldNoVideo.

**Cost.** None. Entries that an earlier release signed cannot change, so those shows need the replay's `skip` or `from`.
