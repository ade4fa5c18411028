# Reading encoders as byte streams

## The problem

The origin took one PES packet for one picture, or for a whole number of AAC frames. MPEG-TS promises
neither. With legal streams that ffmpeg plays, the origin signed cut-off pictures or silence and said
"Live". Its RTMP library also ended connections over legal input, with nothing on the console. We
knew from hand-packed streams, whose output at a viewer was decoded and compared with the input.

## Libraries or our own readers

| Part | What the library refused or lost | Choice |
| --- | --- | --- |
| MPEG-TS (go-astits) | It hands over whole PES packets, and does not say where packets were lost | Our own `tsdemux` |
| NAL units, ADTS (mediacommon) | Over 50 units in a picture, ADTS with a check word, partial frames | Our own `elementary`; the library still parses the SPS and the AAC format |
| RTMP (gortmplib) | Large chunk sizes, AMF0 dates, AMF3 data, empty sequence headers | Our own chunk reader; the library still shakes hands and writes |

Working around each refusal was not built: gortmplib's connection cannot be given another reader,
and its errors come only as text.

`BenchmarkFraming`, ten seconds of a 2 Mbps stream, three alternating runs on a busy machine:

| | Time | Allocations | Framing |
| --- | --- | --- | --- |
| Libraries | 28.5, 30.4, 29.7 ms | 163,000 | 1.401% |
| Byte streams | 31.9, 21.0, 20.7 ms | 79,000 | 1.401% |

## When a picture is whole

H.264 has no end mark, so a picture is whole only when the next begins.

| Option | Result |
| --- | --- |
| Trust the end of a PES packet that states its length | It saves one frame's delay, and signs half a picture when a keyframe of over 64 kB first spans two packets. Rejected. |
| Always wait for the next picture | It is always right, but a 10 s exposure is 10 s late, and the last picture before a pause never comes. |
| Wait, but for 0.25 s at most if every packet so far held one picture | Chosen. A part that comes later raises a warning and turns the shortcut off. |

So `-omit_video_pes_length 0` no longer saves a frame. RTMP messages are trusted once the first
picture has come in one message, so RTMP has no added delay.

## Streams with no IDR frame after the first

Recovery points count as keyframes. The first version counted all of them and dropped the warning
about open GOP. Then we tried a viewer that joins 6 s late:

| x264 setting | ffmpeg on `/live.ts` | Chromium on the page |
| --- | --- | --- |
| Open GOP, no B-pyramid | Exact pictures | Plays |
| Open GOP | Exact pictures | A decoding error at each start |
| Intra refresh | Exact pictures | Never starts |

With a B-pyramid, the first P-frame releases reference pictures that a late decoder never had. ffmpeg
logs that and goes on, and Chromium stops. With intra refresh, the recovery point says that the
picture is complete only later, and Chromium does not start at such a point.

| Option | Result |
| --- | --- |
| Make true IDR frames | Not built. Every later slice header would have to be rewritten. |
| Take the releases out of the first slice headers | Not built. It changes the encoder's slices, and reordering can name missing pictures too. |
| Put grey pictures with the missing frame numbers before the page's first segment, and mark each recovery point as complete | Chosen. Chromium had a live picture after 2.7 to 3.0 s with all three settings. |

Only the page asks for this, so other players still get exact pictures. A jump within the page's
buffer can still fail with a B-pyramid, and the page then loads afresh. So recovery points count only
after 2.2 s with no IDR frame, and the warning stays.

## Sound

AAC frames are timed by counting them. Stamps move the count only if all of one second's stamps are
off to the same side, or if one is off by over 0.5 s. So bursts lose nothing, and a real hole of
under 0.5 s was placed up to 2 s late, until [its stamps were told from a burst's](bugs/sound-early-after-a-hole.md). Sound that is over 3 s from the picture first waits 0.3 s, in
case the picture's clock makes the same jump, and is then played as it arrives.

## Long exposures

| Option | Why not, or result |
| --- | --- |
| Make up repeat pictures | Not built. They would be signed as the encoder's, and need its picture numbering rewritten. |
| Chunks with only sound | Not built. The replay, the export and HLS all rely on a picture in each chunk. |
| Hold the sound for the next picture, and tell the slicer that the source is alive | Chosen. With a picture every 4 s, over RTMP and SRT, the page stayed "Live" and all sound was heard. |

With over 8 s between pictures, viewers say that they are behind. A silent camera that suddenly
slows down is called offline once, until its first slow picture has come.

## Testing

`TestAnyPackingGivesTheEncodersFrames` packs ffmpeg's frames at random. It found two faults in the
new readers: a table section that starts right after its pointer byte was lost, and with a chunk
size of 1, payload could be taken for a repeated extended timestamp.

OBS 29.0.2 was run under Xvfb with the settings in the manual. Over each of RTMP and SRT, a viewer got
600 distinct pictures in 20 s with no decoding error, unbroken sound and no warning about the encoder.
