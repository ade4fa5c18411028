# ffmpeg lost good seconds between gaps that came close together

**Found by** an outside test of the clients. An earlier fix had caused it.

**How it showed.** An encoder over its rate made a gap every 2 to 4 s. Behind nginx, ffmpeg lacked 15 of the 30 seconds that came.

**Cause.** ffmpeg keeps the old playlist for 5 s. One that began and ended within that time was never shown to it.

**Fix.** A playlist that ends takes the place of the one that lingers, once players have had time to fetch that. ffmpeg then lacked 0 or 1 of the 30.

**Test.** TestFFmpegBehindACacheIsShownEveryPlaylistBetweenCloseGaps.

**Cost.** While such gaps last, ffmpeg and mpv are one playlist later. One that reads at playing speed has less than 5 s for each end.
