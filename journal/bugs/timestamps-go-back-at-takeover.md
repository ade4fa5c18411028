# ffmpeg lost a second at a takeover, at a gateway and in the replay

**Found by** an outside test of the core.

**How it showed.** One encoder fed both origins, and the first one's line was down for 9 s, three times. From the second time on, the timestamps went back by 9 s at each takeover.
ffmpeg then dropped a whole segment, though it was marked as a discontinuity. A backup whose feed was 3 s later did the same at each hand-back. A viewer's own HLS lost nothing, since it has a timeline of its own.

**Cause.** An origin chooses its offset from its Unix time when the encoder connects. An encoder that has queued for 9 s then puts that origin's timeline 9 s ahead for good. Nothing tied the two origins' timelines together.

**Fix.** An origin that stands by notes where the other's chunks end. If its own timestamps are lower when it takes over, it adds the difference to all that it signs, shown or not (`media.Timeline`).
A lone origin that restarted had the same fault, so an origin also stores a timestamp with its time, and goes on above where that would have got to.
Gateways and the replay are unchanged, so each segment still follows from its chunk alone.

| ffmpeg's lost frames, at 10 a second | Before | After |
| --- | --- | --- |
| Gateway, line down three times | 20 | 0 |
| Replay of that show | 20 | 0 |
| Gateway, later backup, three hand-backs | 30 | 0 |
| Gateway, a lone origin restarts twice after its line was down, beyond the 40 that a viewer lost | 20 | 0 |

**Other options and wrong turns.**

| Option | Verdict |
| --- | --- |
| The gateway keeps its own shift | One that starts later would serve other bytes. |
| A box in the chunk gives the shift | It changes the format, and the replay also has chunks that were never numbered for gateways. |
| The run's first chunk begins where the other's last ended | Built first. A run also signs the other's last 6 chunks again, so each takeover leapt 6 s ahead. Their length is now taken off. |
| Timestamps are lowered too, so that nothing leaps | With two encoders that would hide a real pause. A leap ahead loses nothing. |

**Test.** TestTimestampsRiseWhenAnOriginWithALowerOffsetTakesOver, TestTimestampsDoNotGoBackAtATakeover, TestTimestampsRiseAcrossARestartAfterAnEncodersQueue and TestChunksAreRetimedWhetherOrNotTheyAreShown.

**Cost.** An origin parses each chunk, and writes `broadcast.json` once more every 15 s. One that moves its timestamps copies each byte once more.

**Still open.** When a split heals, the origin that keeps the show has had none of the other's chunks. If the other's timestamps are ahead, they go back at the gateways of that side
(TestAGatewaysTimestampsRiseWhenASplitHeals, an expected failure; it was not tried on real processes). A fix needs the origins to exchange their timestamps before those gateways move, as [for their counts](gateways-disagree-after-split.md). It was not built.
