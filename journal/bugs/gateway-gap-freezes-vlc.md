# After a gap, VLC on a gateway waited for as long again

**Found by** an outside test of the players.

**How it showed.** After an outage of 30 s, VLC showed nothing new for 50 s more, and then stayed 40 s from live.

**Cause.** After a gap the playlist begins anew, and a discontinuity was listed only between two segments. The timeline leapt with no mark, and VLC waited the leap out.

**Fix.** The origin counts the first keyframe after a gap as a break. A gateway lists a break before its first segment too, and gives that segment its initialisation bytes, as it does after a takeover.

**Other options and wrong turns.** With the tag alone VLC quit: it makes a new demuxer there, and does not fetch the initialisation segment again.

**Test.** TestAGatewayMarksTheFirstSegmentAfterAGap.

**Cost.** None. A gap that only one gateway had has [a fix of its own](gateways-own-gap-delays-vlc.md).
