# Waiting chunks stayed unarchived for 20 s after their keepers had returned

**Found by** the random schedules, once they demanded that nothing stays unarchived where an origin runs and three hosts have room.

**How it showed.** Most keepers were away for 11 s. Live chunks were archived as soon as they were back, but the 28 that had waited were not, and four were left at the end.

**Cause.** A keeper that fails an upload is passed over for 21 s, however well it answers meanwhile.

**Fix.** One that failed only by its silence is chosen again once it has acknowledged a live chunk. In that schedule the backlog is gone 21 s after the faults, in place of over 30 s.

**Test.** TestOnlyAKeeperThatWasSilentIsChosenAgainAsSoonAsItAnswers.

## What the schedules now demand

Too many items shown as archived fails any schedule. So does an unarchived item, with [the excuses listed](../../docs/simulator.md). The judge of the count
excused an entry that keepers list and that no origin lived to announce, but went by the bytes alone. It now goes by the name too, since two origins give one second two names.
