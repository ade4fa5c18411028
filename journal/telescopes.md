# Cutting between telescopes, and notes for the audience

## Where to cut

| Option | Result |
| --- | --- |
| Choose between whole chunks | The feeds' seconds are not in step, so a cut would repeat or lose up to a second, and the chunk's head would need rewriting. Not built. |
| Choose between pictures, before the cutter | Chosen. A cut is the break that a new encoder already made, so players, the replay and `export` needed nothing new. |

Each input also runs a cutter whose output is thrown away. That gives a feed in reserve the same figures and warnings as the one on air, with no second way to measure them.

A stall is known after 1 s. Waiting for the next feed's keyframe would add up to 2 s with OBS's usual settings. So each input keeps its pictures since its last keyframe,
and a takeover starts from there. In the test, with a keyframe every 1 s or 2 s and the stall at nine points between them, the next feed was on air within 1.1 s each time.

## How notes travel

| Option | Result |
| --- | --- |
| In the bulletin | It reaches the queue too. But it has 200 bytes, and the answer to a joiner may be no larger than the question. |
| In each chunk | There are no chunks before the show, so there could be no countdown. The archive would store the title 10,000 times. |
| As the payload of a tick, between chunks | Chosen. The origin signs ticks even with no source, and relays pass them on unread. |

Notes are repeated every 2 s, so 300 bytes of them add about 0.1% to the stream, and none add nothing.

## How notes reach the queue

A queued viewer gets no ticks, so it must fetch the slice from somebody.

| Option | Result |
| --- | --- |
| With the origin's answer to a joiner | The notes can be 2,100 bytes, and the question is 800. A 60 Mbps origin sees 675 of the queue a second, so with 40,000 waiting each would hear once a minute. Not built. |
| Entry peers keep a list of listeners, and push | It saves an eighth of a second on average. But a peer would hold state for strangers, and need a handshake so that it could not be aimed at a victim. Not built. |
| The viewer asks an entry peer four times a second | Chosen. A question and its answer are 60 bytes each, so a waiting viewer costs a peer 2 kbps, a thousandth of a slot. |

A wrong guess: that the origin's answers name enough entry peers. A relay is listed only while it has permits, so in a full tree only open leaves are.
With relays and firewalled leaves alone, the whole queue fell back on the origin. A viewer therefore also asks the entry peers in its link.

A viewer at first stopped asking when it got a parent. One announcement then took 2.5 s, because the stream began just after it. The viewer now asks for 3 s more.

A peer can withhold a change, but for at most 30 s, and cannot forge one. The simulator's origin has no notes and its viewers do not ask for them,
so this traffic is in no simulated figure. `internal/tree/notes_test.go` runs it on the same code.

## Captions

The light build of hls.js has no caption decoder, and the page that needs no program does not use hls.js at all. So both pages read the segments that they give the video,
and pass the caption bytes to one library of 12 kB. It is fetched only when a picture has that kind of data.
