# A gateway's players quit after the encoder had been away for two minutes

**Found by** an outside test of gateways and players.

**How it showed.** ffmpeg and mpv exited with 0, as if the show had ended.

**Cause.** The gateway answered at once while the source was idle, so they used up their 100 reloads.

**Fix.** Those players reload after half the target duration. In an outage their playlist's target is a fifth of the outage so far, which slows them however quickly a cache answers. Other players' target stays, as HLS demands.

**Wrong turns.** Slow answers came first. At 4 s the documented nginx timed out. At 2.5 s it passed one request on and answered all others from its old copy, so only a few players were slowed. Caching one answer in 15 s did not change that. Both rules are gone.

**Test.** TestFFmpegsReloadsAtAGatewayOutlastHoursWithoutAnEncoder and TestEveryFFmpegBehindNginxIsSlowedWhileTheEncoderIsAway. With real programs, ffmpeg, mpv and VLC all went on after 125 s.

**Cost.** ffmpeg and mpv notice the stream's return after up to a tenth of the outage. Their reloads still run out after more than ten hours.

**Afterwards.** A tester of the fix saw them skip up to 10 s after an outage of 200 s. Their playlist now keeps all new segments until they have reloaded, up to the 60 that a gateway holds (TestFFmpegMissesNothingThatCameWhileAGatewayHadItWait).
If every gateway hears nobody and refuses, nginx has only its old copy, and they still quit after 100 s.
