# Every gateway refused its playlist while the source was late

**Found by** an outside test of the gateway.

**How it showed.** An encoder's line stalled for 12 s and then caught up. For 23 s the gateway answered 503, though it got each chunk, and ffmpeg quit.

**Cause.** The gateway took `behind` for being cut off. Since chunks are dated by the source, a late source makes every peer say that.

**Fix.** A gateway whose newest slice is under 2 s old, and has been for 6 s, has all that any other has. It answers at once if chunks come, and after 4 s if they do not.

**Other options and wrong turns.** Looking only at whether chunks come would let a gateway that is itself 10 s late go on answering.

**Test.** TestAGatewayGoesOnServingWhileTheSourceIsLate.

**Cost.** None.
