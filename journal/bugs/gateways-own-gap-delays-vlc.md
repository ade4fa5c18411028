# After a gap that only its gateway had, VLC stayed half a minute behind

**Found by** a review of the journal, and then shown with VLC behind nginx.

**How it showed.** A gateway was cut off for 22 s. VLC then stood for over 20 s more, and stayed 31 s from live.

**Cause.** The timeline leapt with no discontinuity, because other gateways list that segment without one.

**Fix.** VLC alone gets the mark, in a playlist with `Vary: User-Agent`. The segment keeps its number and its count of breaks. In the same run VLC was back at its usual distance of 10 s within 10 s.

**Test.** TestAGatewayMarksAGapThatOnlyItHadForVLCAlone

**Cost.** The documented nginx now keeps separate copies for ffmpeg, VLC and all others, so it fetches a segment up to three times.
