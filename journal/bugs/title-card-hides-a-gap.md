# On a title card, `/played` passed over 16 s with no gap

Two outside tests found it, one of the sources and one of a recorded load run. A viewer that was away across a takeover got a chunk 12 to 16 s after its last, with `follows` and no gap. That broke promise 1.
The same runs found `follows` between two telescopes after a split (6 of 18 joins), and `export` failing for good with `unaccounted` after a few breaks on a card.

All three took equal bytes, or equal numbers, for the same place. x264 repeats a still picture every eight keyframes, so the checksum of the pictures that a chunk depends on repeats too.
At a keyframe there was no checksum, and two runs that are parted count on alike, whatever each has on air.

A join now needs the pictures **and** the place: a sender's numbers, the chunk that the new run's record continues, or dates on one clock. A keyframe's chunk names the pictures before it too, which costs 19 bytes.
`export` calls a chunk out of order only if its number or date puts it beside the break.

| Option | Why not |
| --- | --- |
| At a keyframe, ask that the record names the viewer's very last chunk | Every viewer that passes over after a split with one encoder would get a false gap. |
| Put the telescope into the run's record | It does not tell two encoders of one telescope apart. |
| Put the checksum into the record | The catalogue lists stretches of chunks with one record, and each chunk would have its own. |
| Compare the counts of breaks | A run whose first chunk is the cut counts the same as one with no cut. |

The cost is a false gap in two cases. A viewer of the small picture gets one if it has played beyond the chunk that the new run continues, since its own pictures have another checksum.
Any viewer gets one if the new run counts anew and its dates are over 0.5 s off.

TestAJoinIsSeamlessOnlyByItsPlaceInOneSource, TestOnlyANeighbourInTheSourceMayFollowAChunk and TestAnExportTakesNoChunkForOneInTheWrongPlaceByItsPicturesAlone show it.
