# Sending from the field

## The problem

With SRT, a drop of 4 s lost those seconds for good, and one of 8 s made ffmpeg exit. We wanted every frame in the archive exactly once,
through drops, a change of address, and a kill of the sender or of either origin.

## The two rules

1. **The sender keeps a second until an origin says that it is archived or not wanted.** It asks about every second, sent live or not.
   So the live stream needs no delivery guarantee, and an origin stores nothing about senders. A kill of an origin, a chunk over the budget and a slow line all needed no code of their own.
2. **Every chunk from a sender is one of its seconds, or the start of one.** So equal names mean twins, and the longest has all the pictures.

These designs were reasoned about, and not built:

| Design | Why not |
| --- | --- |
| Send frames, and let each origin cut them | The origins cut differently after any stall, so the archive would need ranges of pictures in place of names. |
| Pass on only whole seconds | It adds most of a second of lag, and gives the tree a burst each second. |
| End the open chunk at a stall, as for other encoders | The rest of that second would need a name of its own. The origin holds the chunk open instead. |
| TCP | The manual has operators open only the UDP port. |

## What each part gains

One origin, three keepers, one viewer and a stream of 1.9 Mbps ran as real processes. A small UDP proxy gave the sender's line a rate, a queue, a round trip and random loss each way.
Each row is one run, on a 32-core machine with a load of 100 to 240.

**Several connections.** The first version (6effbecd) had one QUIC connection. quic-go has only Reno, which slows down at every lost packet.
Since c889bfe2 the sender doubles its connections while packets are lost, the line has no queue, and their windows add up to under four times the stream.

| Line (10 Mbps unless stated) | One connection | As many as needed |
| --- | --- | --- |
| 50 ms, 1% loss | Lag 1.1 s | Lag 1.0 s, with 8 |
| 100 ms, 2% loss | Never keeps up: the lag passes 5 s within 11 s | Lag 1.1 s, with 16 |
| 250 ms, 5% loss | Not run | Lag 1.5 to 2.2 s, with 16 |
| 3 Mbps, 80 ms, no loss | Lag 1.1 s | The same, and it stays with 1 |

The cost is that on a lossy line the sender takes up to 16 shares of it. It sends no more than the stream, except while it catches up.

**Dialling again.** We had expected QUIC to ride out a short drop. But it doubles its wait at each try. With redialling switched off, a drop of 4 s at 50 ms
kept the sender offline for 7 s, and the viewer got a gap. With it, the sender was offline for 4 s, and there was none.

**Late seconds wait for the live stream's lag.** We had expected this to matter behind a modem with a long queue. At 4 Mbps with a queue of 3 s, while 20 s were delivered late,
the viewer's lag was 1.4 s without the wait and 1.3 s with it. Delivery took 22 s and 23 s. So QUIC's stream priorities do nearly all of the work on one connection.
The wait stays because priorities do not reach across the connections to two origins. That case was not measured by itself.

**Repeated drops of 4 s,** one every 18.1 s, so that they fall at all points of a second:

| Line | Drops | Drops that cost the viewer a chunk |
| --- | --- | --- |
| 8 Mbps, 50 ms, 0.5% loss | 8 | 0 |
| 3 Mbps, 100 ms | 8 | 1, the last, which cost six. The origin lets a backlog out at 1.1 times the rate, so the lag had built up. |
| 8 Mbps, 100 ms, 2% loss | 8 | 2 |
| The same, at d14368fb | 24 | 2 |

That commit saves a round trip with QUIC's address token, and replaces a connection of several strands even if its first strand answers again.
The two changes were not measured apart, and so few drops do not prove the gain.

The remaining loss was the open chunk. An origin hid one that took over 6 s, and a drop of 4 s at the end of a second leaves only 1 s to reconnect.
On the same line we began every drop 0.93 s into a second, once the viewer had caught up, and logged how long each chunk stayed open.

| A chunk may stay open for | Drops | Chunks open for over 6 s | Drops that cost the viewer a chunk |
| --- | --- | --- | --- |
| 6 s | 10 | 2 | Those 2 |
| 7 s (df6f5355) | 24 | 3, for up to 6.6 s | 0 |

## Faults that rereading found

- A wrong key ended the sender whenever its first answer came. If the line came up after an hour, that would have stopped the recording. Now only a refusal in the first 15 s does.
- An origin calls a second unwanted by its date, and a field computer may boot with no time. Each tape now stores how its clock compares with the origins'.
  A second from a boot that never reached an origin is not deleted as unwanted.
- A folder that was reused with another telescope's key would have had its seconds judged, and deleted, as that telescope's. A tape now stores its owner.
- An origin's archive admits eight new connections a second, so returning keepers could have kept the sender out after a restart. Senders now get in beyond that limit.

## Three ways to a wrong "not wanted"

A second reader found these on real programs. In each, the sender deleted pictures that were wanted, and exited with 0.

| Case | Lost | Cause | Now |
| --- | --- | --- | --- |
| The backup reopened the show among three keepers. Later only the first origin and three others were up. | 10 s | Any three keepers counted as news of the other origin. | The origin uses the test by which it calls a list complete. All of it was archived once the others were back. |
| The origin restarted after an end, with its clock an hour later. | 8 s | The sender dated old seconds by the new clock, which put them after the end. | A tape stores the broadcast's time, and keeps the former comparison when that jumps. |
| A tape had met no origin, and the next start had another telescope's key. | 6 s | The tape got its owner only from an origin. | It stores a fingerprint of its link and key from the start. |

Our first fix for the clock only refused to delete. That lost nothing, but left no way to deliver the seconds.
With the clock set back, seconds from off air were archived, because the origin moved dates from the future to the present before it judged them. It now does that only when it signs.

We did not make deletion wait for both origins in every case. A sender could then never finish once one of them had died.
That was a mistake, as the next section shows.

## Dates alone delete nothing

Two ways to a wrong deletion were left. An origin could reopen the show while it reached nobody, and keepers then vouched for its silence.
And a restart of both computers hid that the origin's clock had been set. The first lost all of a 2 s clip in TestASenderKeepsWhatAnOriginWantedThatReachedNobody, with exit 0.
Looking for an invariant, we found two more by reasoning: a clock that is set before a tape first meets an origin, and one that is set and set back within one drop.

| Design | Result |
| --- | --- |
| One more check of the clocks | Each check that we thought of left a case, since the sender cannot see what a clock did during a drop. |
| Never delete what is not archived | A telescope in reserve fills 0.9 GB an hour, and a full disk then costs seconds that are wanted. |
| Exit with 1 whenever an answer rests on dates | Every end or cut during a drop would be an error, though all clocks are right. |
| **Delete only what the sender has witnessed, and keep a playable copy of the rest** | Chosen. The copies take no more disk than the drops did. |

To witness is to have heard "not on air" from the origin that acts while the second was made, by the sender's own steady clock.
The checks of the clocks now decide only the exit code. And only the other origin can vouch for its own silence. If it stays away, the sender ends after 15 s with exit 1.

## Trying to break those rules

A second reader ran two origins, four keepers, a viewer and two senders as real processes, with frames that show their numbers. For 100 s a random schedule dropped either line, killed or froze either origin,
stopped keepers, and pressed cut, end and reopen at either console. Each frame that the operator wanted had to be in `export --telescope` or in `not-wanted/`, and none from off air in the archive.
Further runs pressed End at steps of 5 ms around the end of a second.

| Found | Cause | Now |
| --- | --- | --- |
| The frames of a second before End was pressed were deleted, with no copy. | One "not on air" within a second counted for all of it. | The sender must have heard it throughout. |
| A whole second from on air was archived, and missing from `export` with exit 0. In the steps of 5 ms, 2 and 4 ends of 10 did that. | The end fell between the second's last picture and the next. The origin judged by the pictures, and readers by a full second. | Readers judge by the pictures too. None of 20 ends did it. |
| 11 s from off air were exported with exit 0. | End was pressed at each origin in turn, and the later date replaced the earlier. | Fixed in 543a65b5. |
| By reading: after a clock was set back, a telescope that was cut to and then cut away from counted as never chosen. | Only the last cut from the future was looked at. | All are. |

## Pictures in memory at a kill

A kill lost three kinds of picture.

**Up to three waited to share a fragment.** The sender now writes each as it comes, and the origin gathers them into fragments for viewers. By calculation that adds 2% to the uplink at 2 Mbps.

**An encoder that was ahead of real time was held back in memory,** for up to 32 MiB.

| Design | Result |
| --- | --- |
| Log the raw bytes, and parse them again after a crash | Not built. It needs a second stored format, RTMP's state at each restart point, and a way to go on in the middle of a second. |
| Read nothing ahead | Not built. An ffmpeg that has exited leaves megabytes in its socket, and those go with the process too. |
| **Date each picture as if it had waited, write it at once, and hold it back in the spool** | Chosen. No format changes, and the dates are the same to 0.1 s. |

A file of 25 s was sent at once, and the sender was killed after 8 s. All 750 frames were exported. At first they alternated with the next start's, since their dates lay in that one's time.
So what an earlier start still held is now dated no later than this start.

A file of 110 s showed three faults in the first version, which stops reading once it is a minute ahead. The level hold passed for a head start, so viewers missed the rest.
The pause passed for the encoder's silence, so an RTMP reply went to an ffmpeg that had exited, and its system dropped the file's end. And a later reply used up the error, so the sender exited with 0.
With those fixed, viewers and `export` had all 3,300 frames in three runs by RTMP.

**In MPEG-TS the last picture waited for the next.** If its packet states a length, it is now written at once, and the recipe has ffmpeg state it.
The longest packet so far still waits, because a muxer with a limit continues such a picture in another.

What is left cannot be closed safely. Bytes in a pipe or a socket go with the process, and a kill can fall between any read and its write. None of the protocols lets an encoder keep a picture until it is stored.
With no stated length, the packets of a whole picture are also the first packets of a longer one. Only decoding it would tell, and a wrong guess from the packet's filling would damage a picture without any crash.
Pictures also wait up to 1 s for a new connection's first sound, because the format of that sound is written before them.

## Drops that follow each other

We had believed that drops add up until viewers have caught up, because the origin lets a backlog out at only 1.1 times the rate. That is wrong.
The origin queues what the line brings, and goes on letting it out during the next drop. Its budget is above the stream's rate, so no picture leaves it later, for its age, than an earlier one came.

These are eight drops of 4 s in a row, with the recipe, one origin and no added delay:

| Line | Time between drops | The viewer's lag as the next begins (1.0 s when caught up) | Frames that it missed |
| --- | --- | --- | --- |
| 8 Mbps | 3.1 s | 1.8 to 2.0 s | 0 |
| 8 Mbps | 6.1 s | 1.4 to 1.6 s | 0 |
| 3 Mbps | 10.1 s | 1.0 to 1.1 s | 0 |

Only the line's own backlog adds up. A line of k times the stream's rate needs 4/(k-1) s to make up a drop. If drops come sooner, it carries less than the stream,
so the age of what arrives grows without bound. No program can then show every second within 8 s. The slicer's test has cases on both sides of that bound.
