# After each Ctrl-C, the export said that two origins had shown different pictures

**Found by** an outside test of takeovers.

**How it showed.** One encoder fed both origins. After the one that acted was stopped, `export` reported a chunk as left out, though it was whole.

**Cause.** An origin that stops ends its open chunk short. That chunk's print differs from the backup's whole one.

**Fix.** A run's last chunk counts as the twin of the next run's at the same place, if the two runs agreed up to there.

**Test.** Three cases of TestTheShowIsWhatWasOnAir.

**Cost.** A cut to another telescope in that very second is not reported.
