# Each second that an encoder hands over is archived, lost or unknown

`chunks_lost` stayed 0 while video went missing. A second file cut off the end of the first. A file's end waited in the socket of an ffmpeg that had exited, and went with it.
A power cut took what a slow disk had not written. In each case the video was in a place where the origin could not see it.

## Reading ahead

Each encoder is now read as fast as it sends, into 32 MiB of memory. What is there is played out. If the origin has to hang up, it goes through the rest to count it.
Of a larger file, the end still waits in the encoder's socket, but the origin [keeps its replies back](bugs/rtmp-file-loses-its-end.md) until those 32 MiB have run out.
If that connection ends with no end of stream, the loss counts as one second and as one unknown time.

## A second encoder

| Option | Result |
| --- | --- |
| It takes over at once, and the rest is counted | A row of files loses all but the last. |
| It always waits | A live camera would be up to two minutes late, for good. |
| It is refused until then | ffmpeg does not try again. |
| The rest always goes to the archive at once | Nothing is lost, but viewers see only the last of a row of files. |
| It waits if it is itself ahead of real time, and otherwise the rest goes to the archive | Chosen. A wrong verdict costs viewers a reported gap, and the archive nothing. |

On real processes, files of 12 s and 70 s were sent at once, and a live encoder began 16 s later. The export had all 3,060 pictures, in order.
The viewer had one gap, and was live again 5 s after that encoder had started.

## Unknown times

A disk that hangs cannot record that it hangs. So the origin writes beforehand that its run is unsettled, and a clean stop takes that back.
Every crash during a broadcast then counts as an unknown time, even with a sound disk. That is true as well: the open chunk goes with the process.

| How to show it | Why not |
| --- | --- |
| Count the time since the last saved chunk as lost | Most of that time the origin was off, and a backup may have all of it. |
| A state or a warning | It could never clear, and would hide later faults. |
| `chunks_lost` is `null` in place of 0, beside `losses_unknown` | Chosen. The console says it in words. |

A disk that takes no write for a whole run does not take that note either. The next run then counts it as soon as a viewer or the catalogue shows a number above those on its disk.
With no such witness, the disk is byte for byte that of an origin which was never started, and no program could tell.

Each of two origins stores both counts, and a report can only raise them. Otherwise a restart while the other is off turned `null` back into 0.

The origin's children could hand such seconds back. That was not built.

## Telescopes that are cut off together

Once, on a busy machine, an outage of 2 s left another telescope on air. That run was not repeated, but two causes were found by reading, and each failed a test.
TCP tries again after 3.0 s and 6.2 s, so a connection that misses the first try returns just after a wait of "as long again" is over.
And two inputs counted as stopping together only within 0.5 s. Both margins are wider now. No margin fits every outage, so the chosen telescope also returns to the air by itself,
and the time that nobody covered counts as lost.
