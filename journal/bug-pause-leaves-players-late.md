# After a long pause of the viewer, players stayed 4 s later for good

**Found by** TestPlayersPlayThroughFaults, in a whole run of the tests.

**How it showed.** The viewer was frozen for 10 s. VLC on HLS then played 8.9 to 9.8 s from live, where it had been 5.1 s, in 4 of 4 runs. mpv was 4 s later too.

**Cause.** [Another fix](bug-one-slice-costs-six-chunks.md) had a viewer that gives up ask for the last 4.5 s, and no longer for live. Players show all that they get, so they kept those seconds as delay.

**Fix.** A viewer that has had nothing for over 8 s goes on at live. One that has been receiving still loses only what it cannot play in time.

**Test.** TestAViewerThatWasAwayForLongGoesOnAtLive, and the test that found it, in which VLC is 5.0 to 5.3 s from live again.

**Cost.** After an outage of over 8 s the gap is three or four chunks longer, as in the third release. After a shorter one, players still keep the delay, which is a known issue.
