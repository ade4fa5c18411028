# A cut to a late telescope cost players seconds

**Found by** a separate check of the fix for fast cameras, which made a file that is sent at an even double speed count as late.

**How it showed.** After a cut to a telescope whose pictures were 11 s old, viewers had a gap of one chunk, and `/live.ts` lacked 4 s. The archive had everything.

**Cause.** A chunk that begins soon after the last one is taken for a source that is catching up, and is hidden if it is too old. But a cut ends the last chunk short, whatever the new source's pace.

**Fix.** The first chunk after a break is no evidence of catching up, unless chunks are being passed over already or the origin was frozen.

**Test.** TestACutToALateTelescopeHidesNothing.

**Cost.** An encoder that reconnects at once with a backlog of over 6.5 s has one more old chunk shown, with its true date.
