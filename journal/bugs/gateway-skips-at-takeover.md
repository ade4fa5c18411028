# A gateway's players skipped to the next keyframe at a takeover

**Found by** a review of the players.

**How it showed.** With a keyframe every 8 s, a takeover cost a gateway's players up to 8 s that viewers' own players did not lose.

**Cause.** Each run began its counts from the time, and has a timeline of its own. So the gateway began its playlist anew, and could do that only at a keyframe.

**Fix.** An origin that stands by already gets the other's chunks. It notes their counts, and goes on with them if it takes over within 16 places. The gateway goes on if the chunk names the pictures that it has, and keeps the old timeline up to the next keyframe, which the origin counts as a break. That segment is listed as `N.first.m4s`, and repeats the initialisation segment for VLC.

**Other options and wrong turns.** A gateway could have numbered on by itself, but one that starts later would then disagree. Bridging only up to the keyframe, and beginning anew there, loses whatever players have not fetched by then.

**Test.** TestAGatewayGoesOnThroughATakeover, TestAGatewayDoesNotJoinTwoOriginsPicturesThatDiffer, and TestAGatewaysPlayerLosesNoFrameAtATakeover with ffmpeg.

**Cost.** An origin that stands by copies each chunk once.
