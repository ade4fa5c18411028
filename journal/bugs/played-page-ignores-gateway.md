# A page that had played never turned to the gateway

**Found by** a review of the pages.

**How it showed.** When its network began to block WebRTC, the page stayed frozen though the gateway worked.

**Cause.** It used the gateway only before its first chunk, so that an outage of the origin would not replay old video.

**Fix.** A page that is cut off reads the gateway's playlist twice, 4 s apart, and turns to it if it has moved.

**Test.** TestAPageThatHasPlayedTurnsToTheGatewayWhenItIsCutOff.

**Cost.** Each page reads the playlist twice in 4 s while the origin is away.
