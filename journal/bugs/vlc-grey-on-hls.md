# VLC turned grey every few seconds on HLS

**Found by** an outside test of gateways and players.

**How it showed.** With a keyframe every second and no fault, 6 to 23 times in 45 s.

**Cause.** Six segments of 1 s under a target of 2 s left it nothing in hand at a reload.

**Fix.** A playlist has seven. Four players then had no reset in 45 s.

**Other options and wrong turns.** A target of 1 s also cures it, but then a chunk that is half a second late stops other players.

**Test.** TestVLCDoesNotRunDryOnHLSWithAKeyframeEverySecond

**Cost.** VLC can start a second further from live, and a gateway that joins refuses for a second longer.
