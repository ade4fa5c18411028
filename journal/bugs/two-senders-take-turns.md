# The replay changed between two senders of one telescope every second

**Found by** an outside test of senders.

**How it showed.** A spare sender was started before the first was stopped. Viewers saw one change of camera, and the export had 17 in 16 s.

**Cause.** One telescope's tapes never displaced each other, so that a restart with a small error in its dates would lose nothing. They were merged by their dates.

**Fix.** Tapes that have both been on air displace each other as two telescopes do. Any other tape is kept whole, but never interrupts its sibling. `export --telescope` keeps all in that way. The origin also tells the waiting sender that it is not on air, where it used to speak only of the telescope.

**Other options and wrong turns.** Always keeping both would put an hour from a forgotten laptop into the replay. Always displacing would drop a tape that was recorded with the line down, whose dates may be guesses.

**Test.** TestTwoSendersOfOneTelescopeDoNotTakeTurns, TestASenderThatWaitsForASpareDoesNotSayLive

**Cost.** The waiting sender's seconds need `--telescope`.
