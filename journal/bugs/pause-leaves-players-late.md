# After a long pause of the viewer, players stayed 4 s later for good

**Found by** TestPlayersPlayThroughFaults, in a whole run of the tests.

**How it showed.** The viewer was frozen for 10 s. VLC on HLS then played 8.9 to 9.8 s from live, where it had been 5.1 s, in 4 of 4 runs. mpv was 4 s later too.

**Cause.** [Another fix](one-slice-costs-six-chunks.md) had a viewer that gives up ask for the last 4.5 s, and no longer for live. Players show all that they get, so they kept those seconds as delay.

**Fix.** For 2 s after a gap, `/live.ts` and HLS leave out chunks that come over 0.75 s later than usual. `/played`, the archive and the children still get them.

**Other options and wrong turns.** The first attempts had the viewer itself go on at live after 8 s, or 6.5 s, with nothing. Either cured the players, but cost relays the chunks that the other fix had saved, and changed the course of the simulated schedules.
With 8 s, `random-3756` recovered in 15.7 s: an origin with two slots had four children, and starved a leaf. With 6.5 s, `few-liars` had a `lost-to-joiner`, `random` 178 recovered in 15.6 s, and 205 left a file unarchived.
Those faults are rare ones that any change of the tree can bring up, and they are not mended. The last has not been traced.

A second reader then found that each gap began the 2 s anew, so that gap after gap would have starved a player. Only the first counts now.

**Test.** TestPlayersGoOnAtLiveAfterAGap, TestPlayersAreNotStarvedByGapAfterGap, and the test that found it.

**Cost.** A player loses as many seconds as before that other fix, or the chunks that come in those 2 s if the stream stays late or turns to long exposures. On a line that needs over 2 s to catch up, it still keeps part of the delay.
