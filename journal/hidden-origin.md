# The origin behind its servers

## The problem

Every viewer learnt the origin's address, so anybody could fill its line. Behind a carrier's NAT nobody got a chunk. In `hidden-origin`, at a quarter of its size,
all 1,726 viewers were strangers and nothing was archived. The tree and the network code use the origin's address on 66 lines, and the archive on about 30 more.

## The designs

Only the last was built. The others were ruled out by reading the code.

| Design | Why, or why not |
| --- | --- |
| Servers take the origin's duties over | It changes the queue, the counts, the line claims and the takeover. Keepers' acks and senders would still need forwarding. |
| Forwarding on the server's own port, with a mark on each datagram | Each client would have to wrap: QUIC, TCP and a browser's WebRTC, which cannot. |
| Servers learn the origin's address and dial it | The tree hands a parent's address on in several messages, so each would be a possible leak. A new address would end every lane. |
| **A door for each origin on each server, and a tunnel below the socket** | A door is simply another address of the origin, and links had several already. Nothing above the socket ever has the true address, so nothing can leak it. |

The price is two more ports on a server, 29 bytes on each datagram, and one more hop for the origin's answers.
The doors are the next two ports because the link must be printed before the servers run: they need the link to start.

## What did not come for free

- **The origin's slots.** It feeds only servers, so it shows no room in any offer or total. Servers get a permit when they ask, and climb to it by themselves, since no advice would name its slots.
- **Spare ports.** I expected the archive to work unchanged, and nothing was archived. The origin calls keepers from ports that they have never written to, since an ack must also show that strangers get in.
  On real programs those calls would have shown its address to every keeper. A server now lends a new port for each. One shared port would have been simpler, but after one success a keeper's router has a mapping for it.
- **The router's test.** A keeper asks two peers at different addresses to call it. Two doors looked like two peers, and the second call could come from the first server, which would pass a filtering router as open. The origins now count as one caller.
- **Three hosts.** A keeper beside the origin must not count, and the link no longer says where that is. Servers tell both origins where they see them.
  That was lost when an origin and all its servers restarted while the other was down, so each origin now stores the other's site. Storing it on the servers would have put the secret on the disks that strangers can reach.
- **A server's upload.** At first the forwarded bytes were only charged to it. At 0.4 of the scenario, with one server left and too few keepers, the backup took over and sent its backlog through that server at the rate of its own line.
  23% of all seconds were dark, against 0.006% in the run before the archive worked. Now a server keeps the budget out of its slots, and the origin's archive sends half a budget at most. I made both changes at once, and did not measure them apart.
- **A dead server.** The origin notices one after 0.7 s, and a takeover needs only 0.5 s of silence and three witnesses, which that server's orphans supply. So each beacon goes through three servers.
  Bulletins name a door that works, since viewers turn to the address in each.

## The shield

| Rule | Why, or why not |
| --- | --- |
| Strict priority | Not built. Anybody can forge a request for a repair, and those would starve a sender. |
| **A part for each class, and the unused rest for all** | The first class needs an address to which the origin has sent on a connection, so it cannot be forged. |
| One place for each host in a table of rates | With 40 heavy hosts, 2 of 400 honest repairs shared a place with one and were dropped. With two places none was. |

On real programs, with three servers and a budget of 6 Mbps, 40 hosts sent 182 Mbps to the doors. The origin got 17.8 Mbps and sent 10.8, two viewers missed no frame, and the sender's seconds were all archived.

## Coming back after all servers were away

This failed in three ways, which the first scenarios did not show.

- A restarted server with no neighbour never learnt that it was open, so a viewer on TCP got no place on it. The origin's call now counts as its test.
- The origin that stands by answered servers with "wait", and they stayed with it. They now turn to the next door.
- On real programs, relays with no stream kept offering dead places, and each offer put off the question to the origin. The test failed in three of four runs. A server with no parent now asks the origin twice a second, and it passed three of three.

I also guessed that dead children held the origin's slots, and had it drop them. That changed nothing in a scenario made for it, so it is not in the code.

## Where it stands

| Run | Result |
| --- | --- |
| `compare --backup`, before and after, with open origins | 16 of 16 seeds played alike. |
| `hidden-origin` in full, seed 1, before a full tree's recovery was mended | No stranger, and 174 of 174 items archived. It misses three limits, after the takeover: 0.6% dark, 1.4% lost after admission, and a first picture's p99 of 27.6 s. |
| The same at aeea2c38 | It misses one limit: 0.57% lost after admission, for 0.2%. The takeover takes 0.9 s, as with open origins, but the tree is then 3 s late and needs 38 s. There were 124 violations. |
| The same with 15% of its viewers and all six servers, after that, seeds 1 to 3 | It meets every limit, with one takeover each. That tree is not full. |
| 45 schedules of `--backup --servers` | 5 fail. 457 seconds are lost after admission. |
| The same with `--hidden`, before the last fix above | 4 fail. 3,472 seconds are lost after admission. |

So hidden origins fail no more often there, but lose far more. Those schedules strike the strongest peers and the top of the tree, which are the three servers, and their origins often have only two or three slots.
The checker goes by the path between a viewer and an origin, and excuses no second in which no server joins the two. In seed 4, for example, a partition leaves half the viewers with the backup and no server.
A checker that was not committed also excused the times when every server was down, dishonest or parted from either end. These are the seconds lost after admission at about 88fbcc77, on seed 44 and on the three that lost any among seeds 2 to 9.

| Seed | Open origins | Hidden | Hidden, with those times excused |
| --- | --- | --- | --- |
| 2 | 3 | 62 | 0 |
| 3 | 0 | 0, and 172 on a slightly earlier build | 0 |
| 4 | 70 | 253 | 0 |
| 44 | 10 | 31, with no violation | 0 |

So on these seeds every loss is within seconds of a time when the origin could reach nobody. That is the price of three servers that fail together. The other seeds were not played again.
