# Keeping what is not archived

Senders and origins used to delete video on verdicts about what was on air. Each verdict rests on dates and on decisions that may not have arrived, and outside tests kept finding wrong ones.
Now a verdict decides only what is published. A second that has been recorded by a sender, or signed by an origin, is deleted when it is archived, and otherwise set aside.

| Who | Keeps | Where | Until |
| --- | --- | --- | --- |
| A sender | What is not wanted | `not-wanted/` | The recording needs the room |
| A sender | What may be wanted, or is another broadcast's | Its tape | The user decides. The exit is 1. |
| An origin | What it signed and takes to be from off air, and what came on air and could not be shown | `maybe-on-air/` | The operator deletes it |
| An origin that stands by | The other's chunks | `followed/` | They are archived |

## What is still not kept

### A sender is killed before a connection's first sound

MPEG-TS states the sound's format only with its first frame, so pictures wait in memory for that. Three changes were tried on 6 s from ffmpeg at 30 pictures a second.
Each cell has the most pictures that had been read and not written, and the sound that was kept in a run with no crash.

| Encoder | As it is | Do not wait | Guess 48 kHz stereo |
| --- | --- | --- | --- |
| 48 kHz stereo at 96 kbps | 6, 5.85 s | 1, 4.93 s | 1, 5.85 s |
| At 32 kbps | 10, 5.80 s | 1, 5.08 s | 1, 5.80 s |
| 44.1 kHz | 6, 5.80 s | 1, 4.88 s | 1, 4.88 s |
| Mono, with keyframes 4 s apart | 5, 5.78 s | 1, 1.88 s | 1, 1.88 s |
| The first, with `-pes_payload_size 0` | 1, 5.99 s | 1, 5.99 s | 1, 5.99 s |

Both changes to the code lose the sound up to the second keyframe with no fault at all, so neither was kept. The third change is ffmpeg's option, which the manual's recipe now has.
Other encoders still have the bug. A log of the encoder's bytes would mend it, but needs a second stored format, and was not built.

The trial also showed that sound which comes after a connection's last picture is lost, since sound waits for the next picture (TestTheSoundThatComesAfterTheLastPictureIsKept).
That is [fixed](bugs/sound-after-last-picture.md).

### A power cut while the origin's disk is slow, with no keeper and no backup

A chunk's last slice waits at most 0.1 s for the disk. Letting it wait until the disk has the chunk was tried on the fake disk, where saving a chunk takes six operations.

| Each operation takes | As it is | Waiting for the disk |
| --- | --- | --- |
| 5 ms | 0.03 s, kept | 0.03 s, kept |
| 50 ms | 0.1 s, lost | 0.3 s, kept |
| 200 ms | 0.1 s, lost | 1.2 s, kept |
| 1 s | 0.1 s, lost | 6 s, kept |

The power is cut as soon as the slice has gone. From 170 ms an operation, each second of the show would take over a second, so all viewers would fall ever further behind, and a disk that hangs would stop the show. That change was not kept.
Viewers could hand seconds back, but they hold only the last 8 s. That was not built.

### Others

| Case | Why it stays |
| --- | --- |
| The sound of a pause of over 25 s | It needs chunks with sound alone, and every reader requires a picture in each. |
| Exactly 16 packets are lost before a pipe | MPEG-TS counts them from 0 to 15, and need not state a picture's length. |
