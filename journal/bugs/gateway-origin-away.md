# An origin that was away ended every gateway player

**Found by** an outside test of players and gateways.

**How it showed.** After 8 s all gateways answered 503, and ffmpeg, mpv and VLC quit for good. Exposures of 12 s did that with no fault.

**Cause.** A gateway took every "behind" for a fault of its own.

**Fix.** A gateway that hears other peers and not the origin answers late with its last playlist. It waits longer than nginx does, so a gateway that has more is still tried. The playlist allows `stale-if-error`, and the recipe uses nginx's copy when all refuse. Between long exposures, nothing is refused until the next picture is overdue.

**Other options and wrong turns.** Never refusing would pin a cache to a gateway that is cut off. Holding every request instead of refusing would slow each reload by 3 s while the other gateway is well. The header alone is not enough, because nginx does not apply it to a 503.

**Test.** TestNoPlaylistIsRefusedBehindNginxWhileTheOriginIsAway and TestAGatewayDoesNotRefuseBetweenLongExposures

**Cost.** A gateway that hears nobody cannot tell the two cases apart, and still answers 503. Players that use it with no cache in front then quit.
