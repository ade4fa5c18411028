# Delays that umbra cannot take back from a player

A player such as VLC shows all that it is given, in real time. Three findings follow from that. They come from reading and from the runs below; no cure was built.

## TestPlayersPlayThroughFaults on a busy machine

It failed in 2 of 15 runs on four cores, on a machine with a load of 120 to 165. Each time it was VLC on HLS, which played on at 8.6 to 9.5 s from live, and had logged that its clock was called too late.
ffmpeg on the same playlist was about 1 s from live, so the viewer was not late. VLC starts 5.3 s from live, and adds each wait for a processor to that for good.
The test now runs beside no other, with the same limits and players.

TestTakeoversCostViewersAndTheArchiveNothing had failed twice on earlier code, once at a load of 200. It passed all 42 runs, three at a time on four cores, some with bursts of other work.
On two cores with 14 busy loops it failed before its first fault, so the cause of those two failures is not proved.

## A cut away from a long exposure

A picture is sent at once with its expected length, and the silence for that time, or players would be a whole exposure late. A cut cannot take that back.

| Option | Why not |
| --- | --- |
| Begin the next telescope at its true time | HLS has listed the whole length already, and listed segments may not change. |
| Release the exposure's parts as time passes | It would help a viewer's own players, but needs timers in the segment cache. A gateway's one segment for each chunk could not follow. |
| Put the cut off until the exposure ends | The operator's cut would come up to 25 s late. |
| Repeat the picture at the origin | Only an IDR frame can be repeated without encoding. `-vf fps=30` does it at the encoder. |

## A reserve telescope with rare keyframes

It can stand in only from a keyframe. One that is 8 s old would send 8 s of old video at once, which every player would keep as delay. So it waits for the next, for 4 s on average, and the console warns of such keyframes.
