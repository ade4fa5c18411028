# The replay did not say that seconds might be from off air

**Found by** a review of the project's own records.

**How it showed.** If two origins' clocks had never met around an end, `export` named the seconds in doubt. The replay played them or left them out with no word.

**Cause.** The page ignored those notes.

**Fix.** It says how many seconds are in doubt. `publish` refuses them unless each is named.

**Other options and wrong turns.** Leaving all such seconds out would take a whole show out of the replay for good, though its clocks were right, and nobody could put it back.

**Test.** TestListsLeaveOutWhatWasShownOffAirByAClockThatMetNoOther stays an expected failure, since the replay still goes by the dates.
