# Joining in the largest crowds

**Problem.** `public` lost 0.86% of the show, with a join p99 of 41 s, although it had room for all. `restart-rush` lost 0.15%, and the origin's
control traffic reached 16 Mbps. Both scenarios were far better at a quarter of their size, so the causes had to be found at full size.

**Method.** A temporary build of the simulator logged each joiner's messages until its first chunk, the origin's bytes by message and its gate in each
second, and each program's WebRTC handshakes. All figures are simulated, and each is one run unless it names several seeds.

## The limits

- A phone needs about 0.7 s for its handshake with an entry peer, 1.5 s to reach a parent that is a browser, and 0.4 s for its first chunk. That is 2.6 s, and
  3.5 s for the slowest tenth. So a p99 of 4 s allows almost no referral and no refusal. A program needs 0.9 s.
- A program starts 200 handshakes a second. The eight servers in the link of `public` thus take 1,600 browsers a second, and its rush brings 670.
- After 15 s without the origin, 13,500 joiners are waiting. One referral for each is 1 MB, or 2.5 s of the origin's budget.

## `public`

Each row adds to those above it.

| Cause | Change | Effect |
| --- | --- | --- |
| A server asked 150 children for a burst at once, and timed them one at a time. Honest children failed their audits, and a third of the tree dropped out of the summaries. | At most four audits are open, and a declared line times many peers at once. | With 10,000 viewers, failed audits fell from 165 to 38 and then to 1. The mean depth fell from 3.0 to 2.6. |
| A viewer on TCP took the queue to a far parent for its own downlink's, and stayed. | It moves to a nearer standby. | Chunks lost after admission fell from 54 to 0. |
| Once it was late, each new parent sent the backlog faster than TCP could take it. | A parent starts at 1.45 times the stream's rate. | With four times as many such viewers, losses fell from 21 to 0, and lag p99 from 2.7 to 1.8 s. |
| The link's servers put all joiners into their own subtrees, and then referred them. | A busy entry peer fetches permits from others. A browser asks the same peer again when it learns its NAT. | With 60,000 viewers, and with the rows above, join p99 fell from 5.4 to 3.8 s. |
| To take back headroom, the origin moved only children that could go to any relay. Leaves behind symmetric NATs collected at the top, until one server carried 43,000 of 47,000 viewers. | Such a leaf moves if the alternative is a large subtree. | The mean depth fell from 4.2 to 3.3, and join p99 from 4.3 to 3.7 s. |
| Viewers left the scarce open relays only by asking the origin, a few dozen a second. | They move to free slots nearby, from when a class has under one free slot for four viewers. | The class never became short. This change was not run by itself. |
| Whole subtrees dialled the server at their top as a standby, and were refused. From 70,000 viewers on, that used up its handshakes. Each joiner then dialled every server in turn, which kept them used up. | A peer says when it is booked. | Join p99 in the first four minutes fell from 21 to 3.7 s. |

The last cause did not show at a quarter of the size, or in the first 110 s. It returns if the link names too few servers.

Joining is still too slow in the last part of `public`, in which the largest relays vanish. The first answer's p99 then rises from 0.95 to 1.9 s. The likely cause is dead servers
in the link, each of which costs a browser 0.9 s. Asking two at once would halve that, and double the handshakes. It was not tried.

## `restart-rush`

A shorter scenario stood in for it, with the same crowd of 190,000 and the same outage.

| Change | Chunks lost | Control, Mbps |
| --- | --- | --- |
| None, in `restart-rush` itself | About 80,000 | 16.2 |
| A parent with nothing to send is not slow, and a viewer under it does not repeat its question | 316 | 15.0 |
| All the origin's messages share one budget, and it reads its keepers one by one | 4,245 | 6.4 |
| Small subtrees in a large crowd do not keep the origin as a fallback | 420 | 5.6 |
| Referrals name only listed entry peers again (see below), and relays give credit | 1,011 | 5.7 |

During the outage, much of the audience had judged its parent slow, and so counted as in need. It sent the origin 26,000 questions a second, and changed
parents as soon as the stream came back. The waiting joiners found the entry peers busy with that for ten seconds.

## A lie about the audience

The reserve grows with the audience and the widest relay, and the origin knows both only from its children. Its bound by the census was no defence,
because the same peer can inflate the census. One host could also count as 65,536 viewers that the origin had heard from, by claiming that many lines.

| Option | Outcome |
| --- | --- |
| Believe only those that the origin has heard from | Phones that join at entry peers are never heard from, and would have no reserve. |
| Bound each child's claim by its siblings' | Not built. An honest server can carry most of the tree, and two liars defeat it. |
| A roll call, in which a wide relay's children each tell the origin | Not built. It is the only proof, but costs the origin a handshake for each browser. |
| **The unproved part of the reserve holds each joiner back for 10 s at most** | Chosen. A lie delays joiners. In a long shortage, a crowd that the origin has hardly heard from loses part of its reserve. |

A peer that has shown 20 Mbps at the top of the tree is still believed about the widest relay, up to a fifth of those heard from.

## What lost

| Idea | Result |
| --- | --- |
| Refer joiners to any open relay that has a permit in the pool (in 2af1e1f, out in 312e441) | Its permits were mostly spent. `nat-rush` met its limit for joining on none of eight seeds, and on seven without it. |
| Viewers make room whenever a class is short | Relays moved down and climbed back. Moves in `browsers` rose from 1 to 4 a minute. |
| Without restocking, in `nat-rush` | Join p99 was 3.6 to 6.5 s on eight seeds, against 3.5 to 5.2 s with it. |

`stampede` has become a little slower, with a join p99 of 8.2 s against 7.7 s, and so has `alert`, with 1.9 s against 1.7 s. Which change costs that was not traced.

The rules did not shrink. The origin's part in making room, the audits' rivals, the second size of pool and the grace after a restart are gone.
Restocking, scarce classes, booked peers and the limit on hearsay came in their place.
