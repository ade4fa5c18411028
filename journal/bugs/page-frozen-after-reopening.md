# The page stayed frozen after "Go on air again"

An outside test of the pages found it in 6 of 6 runs. After the end and a reopening, the page that needs no install said "Live" for 6 s,
and then that it would catch up. It never did.

**Cause.** A video that reaches its end pauses, and stays paused when it is given more. The page took that for the user's pause, so it neither
steered the picture nor counted it as stuck.

**Fix.** `Screen`, which all pictures share, tells a video that ran out from one that the user holds. The page plays on at the next segment.

A second check found the same on the gateway fallback, which never read the playlist again after `EXT-X-ENDLIST`. While that picture stands
still, the page now reads the playlist every 4 s, and starts again if it moves. The old rule, a new start every 8 s, also played the last 6 s
in a loop while the source was away.

**Tests.** TestBothPagesPlayAgainWhenTheBroadcastIsReopened and TestAPageOnTheGatewayPlaysAgainAfterAReopeningAndAnOutage.

**Cost.** A stopped picture on the gateway asks for one more playlist every 4 s.
