# When a carrier counts as working

## The problem

UDP counted as working once any datagram had come over it. On a line with an MTU of 1,152, questions of 800 bytes pass and the stream's datagrams of 1,200 do not.
Neither the page nor the program ever played there, though TCP worked, and both blamed the line's speed.
A phone that moved into a network without UDP dialled TCP only 10 s after its last datagram, and lost seconds.

## Finding out that full datagrams do not fit

| Option | Result |
| --- | --- |
| Pad each question to 1,200 bytes, as QUIC does | Not built. It makes a rush half as dear again for the origin's download, tests only the way out, and misses a move in mid-show. |
| Have a program echo a full datagram | Not built. An echo needs a limit of rate, and a limit that is reached in a rush would send a whole crowd to TCP. |
| Read the holes from the lanes' numbers, in each carrier | Not built. The headers are readable there, but not yet checked, so 48 forged datagrams would take a server off UDP. |
| **Read the holes after the keys have opened a datagram** | Chosen. It sends nothing, and one piece of code in `transport` serves programs and pages. |

Only a slice's last datagram is short, so such a line makes a hole in every slice. An outage makes one hole, and random loss lets full datagrams through.
In the model of `internal/net/mtu`, a small MTU is found within 3 s. Loss of 70%, a queue that drops full datagrams for 3 s in every 5, and an outage under a dark sky are never blamed.

At first the viewer often never found out. A slice's end whose start is missing was rejected before the watch saw it, so it saw about a dozen holes on each lane, or none.
A wrong guess was that the parent had slowed down. Accepting 8 holes with 100 datagrams missing, across lanes, cured one line, and the lab's test still failed 7 times in 13.
The watch now sees each datagram as soon as the keys have opened it. The shorter rule stays, since it spares a joiner a rest.

The viewer then acts as if UDP were blocked, so no new way of changing carriers was needed.

A wrong guess: that this alone would give a picture within seconds. In the first trials it took 31 to 39 s. The origin took the two children's losses for a fault of its own line,
cut its slots, and queued them when they came back over TCP. That is the same cause as a school's full line closing a server.

The lab dropped TCP's large packets too, which no working hotel line does, so it now lets them through.

## A move to a network without UDP

| The page's memory of UDP | Longest wait for a chunk | Lost |
| --- | --- | --- |
| 10 s | Over 10 s | Some seconds |
| 2 s, which is when it dials afresh anyway | 3.5 s | None |

A program's wait went from 10 s to 3 s for the same reason. After an outage it may now reach TCP first, but it tests UDP at once and goes back.

## A tunnel of 1,280 bytes

A full datagram on a data channel makes a packet of 1,293 bytes in IPv4. It was split only for IPv6, and now always is.
That doubles the packets for browsers that cannot receive RTP. Smaller datagrams for everybody would have cost all viewers instead, and the archive's QUIC cannot go below 1,200.

## What is left

A line that passes full datagrams, but holds UDP to a low rate, looks like a slow line. Trying TCP there would send every slow phone to the few open hosts. Such a page turns to its gateway if it gets no chunk at all.
