# The console's list of servers

## The problem

A million viewers depend on about a hundred servers, and the operator could not see them. The origin knew only its own children, and the few relays that their
summaries name. Of 20 servers it identified 3, and the death of five raised no warning.

## How a server's figures reach the origin

Only the last of these was built. The others were ruled out by reading the code.

| Way | For | Against |
| --- | --- | --- |
| Up the tree, in the summaries | No new traffic at the origin | A summary is one datagram, and 100 names need six. A parent's failure would look like that of all servers below it, and a parent could forge them. The origin that stands by gets no summaries. Every simulated schedule and the page's WebAssembly would change. |
| A call over the archive's QUIC | Keys, addresses and retries are solved already | QUIC gets only the upload that the stream leaves over, so the fullest servers would seem to be gone. An origin that stands by refuses calls. |
| The origin reads each server's `/status` | No new protocol | It needs a list to begin with, and another open port on each server. |
| **A signed datagram to each origin, once a second** | It depends on no other peer, and on nothing that the tree does | It needs its own cookie and its own limits. |

A check-in has about 220 bytes and its answer 26, so 100 servers take 0.2 Mbps of the origin's download. The socket hands these datagrams over before the tree's lock.
`BenchmarkCheckIn`, on a busy machine, gave 80 µs for one that is listed, which is 0.8% of a core for 100 servers.
One with a forged address took 5.4 µs of the socket's reader. Keeping the two HMAC states, in place of making them anew, brought that to 1.6 µs.

A server is gone after seven of the origin's looks without a check-in. Five check-ins in a row may be lost, and the console still has 3 s to show the warning.
The origin counts its own looks and not the time, so its own pause makes no server seem gone.

One run had 121 real relays on loopback. The warning came 7.0 s after 40 were killed, and a pause of the origin for 12 s raised none.
With one relay and 12 viewers, the console said that about 11 would be dark without it. It was killed, and 10 were.

## Whose server it is

| Option | Verdict |
| --- | --- |
| The first to use a name owns it | A stranger can come first, and the two origins could disagree. |
| Only the servers that the link names | Kept, since it needs no secret. But a link names 32 at most, and is printed weeks ahead. |
| The operator accepts each server on the console | A hundred clicks, and a hundred decisions for the origins to share |
| A signed grant for each server, as stations have | One cloud-init file could not start many servers. |
| **One pass, which follows from the key and the token** | Both origins know it without being told, and it is replaced as the token is. It never crosses the network: a check-in carries an HMAC. |

The two kinds have separate rate limits, queues and places on the list, so no rule has to weigh a stranger against the operator.
Among volunteers, a full list gives a place to a network that has fewer servers than the largest.

## The package

The settings could have been an `EnvironmentFile`, or arguments in the unit. Both have quoting rules, and cloud-init's YAML and its shell would add two more.
So umbra reads a file whose values run to the end of the line, and that file stands in a literal block of the YAML.
A `.deb` is two tar files in an `ar` archive. The release tool already wrote tar files, so it needed ten more lines for that, and neither `dpkg-deb` nor a packaging library.

## Mistakes on the way

- The socket's table of services had 64 places, since the live protocol's first bytes are under 0x40. RTP's are from 0x80, so the first packet from a browser caused a panic.
- A check-in opens the server's router to the origin that stands by. That origin is also a viewer, and its test call would then have shown a closed port as open.
  The relay now tells its node of these datagrams.
- Free slots of the small picture are counted only at relays that are in its tree. An idle server is not, so the estimate of who would be dark also counts whole slots.
- The list and the report's recorder each had a timer. A server that was forgotten within a second of going never reached the report, which failed 3 of 9 runs of the browser's test. One look now serves both.
- The estimate at first counted only the slots that the commonest kind of viewer can reach. With ten homes and eight phones behind symmetric NATs, it said that nobody needed the one server, and four phones were dark without it.
  It now compares each kind with the slots in its reach, and said four. Taken slots count too, since the homes left the origin's to the phones.
- A new server took the lines of all that had gone with its name. Servers from one cloud-init file can all have the same host name, so it now takes one.
