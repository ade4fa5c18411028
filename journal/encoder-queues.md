# An encoder's queue gets a date

ffmpeg's `fifo` muxer, which the manual advises for two origins, queues while its line is silent and then connects again. The origin dated a new connection's first picture by its arrival,
and read the timestamps behind it only as it played them. Four runs with that command showed what followed.

| Case | Before | Now |
| --- | --- | --- |
| The origin is off during a break, and starts with `--reopen` | 13 s from off air were archived | None |
| The origin is off for 17 s | Viewers said "live" of pictures 14 s old | No chunk over 9 s old is called live |
| The origin's line drops for 12 s under two telescopes | The export lacked 19 s | Its longest hole is 0.2 s |
| A telescope returns with its queue as its stand-in stops | The export stepped back 12 s | 0.7 s, to the keyframe |

The first two are cured by dating alone. The other two had right dates, and needed the reserve below.

## Dating

A picture is at least as old as the video that has arrived behind it. The *lead* is how far the timestamps have gained on the clock since the first picture.

| Option | Result |
| --- | --- |
| Date by the first timestamp, which counts from the encoder's start | It bounds the queue, but says no more than that. Not built. |
| Parse in one goroutine and play in another, for the whole connection | It would also date a head start that comes later. But the parser and the player share the sound's format and the notes of lost packets, and a backlog in mid-connection already has its dates. Not built. |
| Parse at once, hold the first frames until the lead is level, and then date them | Chosen. It replaces the look that a second encoder got, and the guess in `keyframeArrival` that a new encoder may have a queue. |

The wait is 0.5 s for an encoder with no queue. A viewer plays only whole chunks, and the first is whole after 1 s as before.

Three guesses at "level" were wrong. A lead that has stopped growing is not enough, because a new connection on a long path first falls behind.
Comparing two quarters of a second is not enough either: the lead passes through its old value when it recovers from a stall (6.3 s wrong) or a slow start (12.1 s wrong). It must also be at its highest, with no deep dip.

A queue that drains at under 4/3 of real time is not awaited, since viewers would have no picture for minutes. Nor is one whose timestamps begin at zero awaited for over 3 s, since it may be a file.
Such pictures carry the doubt that the queue is up to a minute long, until the lead has been level for 4 s. Viewers then say "behind", and an end within that minute has the video set aside.

That doubt first hit cameras too. One that ran 6% fast was "behind" after 18 s, and after a break it never came back on air, since its lead is never level. Any above 1.25% would have met that.
And a pipe first got no doubt at all, so a queue of 12 s that `ssh` brought at twice real time passed for live. The sizes of the pictures tell the two apart (`arrivals.pacer`): a line brings small ones sooner.
A source that began in about real time and keeps a pace of its own has no queue, and a pipe that gains at the pace of its bytes has one. Requiring that proof from every camera failed with real ffmpeg,
whose noisy pictures were all of one size. So without it, a source whose timestamps begin at zero is a camera. An encoder that is short of processor time, and works off a backlog into a pipe, still passes for a fast camera.

`holds` stays. It warns of a fast source, and lets a pipe catch up whose head start ended in silence, as a stream of segments does.

## Telescopes in reserve

An input in reserve kept only its newest GOP. It now keeps all from the time at which the show's pictures end, and starts there. That one rule gives the outage to the archive and keeps the show from stepping back.

The show can also go on before any queue has come. The hole is then remembered, and a later queue's GOPs for it are cut into seconds of a new tape, which `belated` judges as a sender's.
With west back without a queue and east 7 s later with one, the export had 16 such seconds and no hole over 0.2 s. Setting them aside would have been less code, but would have left the replay without them.

## B-frames with no offsets

The picture order count gives the order of showing. Computing each time from it needs a constant frame rate and a known step, so the stamps of each group are dealt out again instead.
A picture is held only if its count leaves room before it, and none once the encoder has shown real offsets. Counts of type 1 are not read, so B-frames with those and no offsets are refused.
