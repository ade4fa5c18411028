# An origin with a damaged record forgot that it was hidden

**Found by** an outside test of the operator's tools. With an empty `broadcast.json` and no `--server`, the origin started in the open and called its keepers.

**Cause.** Only that record said that it had been hidden, and an origin starts without it.

**Fix.** `hidden.json` has a second copy, and counts as "hidden" if it is damaged. To refuse every start with a lost record would have stopped open origins too.
TestAnOriginThatWasHiddenKnowsItWhicheverFilesAreDamaged covers it. A copy of the folder from before `--server` cannot know.
