# A recording that the other origin played again cut the first run from the replay

**Found by** an outside test of two origins, as a lead from [the title card](still-picture-passes-for-a-repeat.md). Two trials on real processes then showed it.

**How it showed.** A 40 s clip was on air with a live commentary. The first origin died after 29 s, and the backup was started. `export` then had none of those 29 s, and exited with 0.
That happened if the encoder was started again with the clip, and if it looped the clip with `-c:v copy`. A loop that was encoded as it played lost nothing, since its bytes differed each time.

**Cause.** Between runs whose clocks seem far apart, equal pictures [count as one stretch that was signed twice](replay-repeats-after-restart.md). Neither run had played the clip twice, so nothing marked it as a loop.

**Fix.** A new run is kept beside the last if it is dated after it, has that run's very first pictures, and both had viewers. An origin that starts beside the other comes in part-way, and so lacks those.

**Test.** Six cases in TestTheShowIsWhatWasOnAir, of which three fail without the fix. Both trials then gave every second that the viewer had heard.

**Cost.** One more pass over the entries, at such a change of origins only. And a new fault, which is rarer and loses nothing: two origins that start parted, both with viewers, and with the later run's clock ahead by more than the split lasts,
leave that stretch twice (TestTheShowHasEachSecondOnceIfTheOriginsNeverMet, an expected failure).

**Still open.** If the first run began with other pictures, or a loop has not come round to its start, the part that both have is still kept once (TestTheShowKeepsAClipThatTheOtherOriginPlaysAgain, an expected failure).
Those entries are just like the ones of a restart beside the other origin with a wrong clock, so no rule on them can get both right.

**Not chosen.** Always believing the dates would give a repeat after each such restart. A print of the sound in each entry would change the catalogue's format, and [two origins may divide the sound differently](still-picture-passes-for-a-repeat.md).
