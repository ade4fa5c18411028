# One copy for each building

**Problem.** Thirty screens behind one 20 Mbps line pulled nine copies, and played 23% of their seconds. `schools` lost 87%.
[The protocol page](../docs/protocol.md#buildings) has the rules. All figures here are simulated, and each is one run on seed 1 unless it says otherwise.

## What is decided

| Question | Choice | The other options, none of which was built |
| --- | --- | --- |
| Is a neighbour a child like any other? | It uses the same lanes and the same receiving code, but has a sender and a ledger of its own. | Nearly every rule in `downstream` is about a scarce uplink: permits, trials, audits, credit and the order of sending. Each would have needed an exception. |
| One indoor tree for each picture? | One for the process. It exists without a stream, and carries whichever picture the head gets. | With two, 300 screens that wait for the full picture would have no tree to wait in, and would all keep asking. With one, a slow line needs no rule at all. |
| Who passes the cards? | The directory. | An introducer is there only once a screen has a parent. Thirty screens that start together would all be outside by then. |
| Does the directory know every screen? | Only a head, its heir and up to eight doors stay listed. The head hands that quota down to where the best places are. | 300 standing WebRTC sessions for each school would cost a server about as many sessions as feeding them. |
| What keeps the tree free of loops? | A path in each hello, as outside. | Strict seniority needs no paths, but an old orphan could then move only below older screens, which are full. |
| What does the tree know of a local path? | An address in `100::/64` that stands for the peer. | With private addresses in the tree, `MayContact` would have needed a hole. |

## What each change gained

The first version met the limits of `schools`: it lost 22 of 146,885 chunks, with 1.03 copies. Other buildings broke it. Each row is that change alone, unless it names two.

| Building | Before | Change | After |
| --- | --- | --- | --- |
| 250 programs start within a second, on 10 Mbps | 27% lost, 4.3 copies | The directory marks a screen that it tells of nobody as having gone outside, so the next one waits for it. Joiners bear four lost visits, not two. | None lost, 1.02 copies |
| Six schools at one address | 53% lost, 3.0 copies | An answer has a door of each tree, and a visit names the trees that have failed | None lost, 1.03 copies |
| The head fails every 10 s, with 250 tabs | 12.4 moves for each failure, depth up to 10 | Its children keep a path to the heir | 1.5 moves, depth up to 5 |
| The head fails every 15 s, on 2.6 Mbps; three seeds | 30 to 43% lost | A child blames its parent only if that has newer slices. Before, a late head made every screen leave its parent at once. | None lost |
| The head and its eight children vanish; three seeds | 25 to 30% lost | The directory stops naming screens that orphans have lost, or that answer no card. Before, the dead filled every answer. | None lost |
| A tenth of the screens forge slices | 3.2% lost | One forged slice ends the parenthood | None lost |
| 400 strangers, 50 to an address | Join p50 1.48 s, against 0.92 s at addresses of their own | Nobody waits for a lone screen where others have failed to meet | p50 0.94 s. p99 is 2.0 s against 1.4 s, because the first two at each address find that out. |
| The head fails on a line that carries only the small picture; one seed of three | 2% dark | The heir inherits the verdict, and does not try the full picture first | None dark on eight seeds |

## Screens that cannot reach each other

| Rule | Dark: 30 screens on 20 Mbps | Dark: 100 screens on 10 Mbps, where about 72% must be |
| --- | --- | --- |
| None | 54% | 87% |
| Each backs off at random from a line that the directory calls crowded | 17% | 90% |
| Only a screen whose small picture has come easily for 10 s tries the full one | 4.5% | 75% |
| Small pictures go only once the full ones have; several seeds, and admission had changed too | 0 to 0.9% | 77 to 83% |

This is the weakest part. The line stays nearly full, and each try costs the others a little. A directory that summed what the screens receive, and dealt out places, should do better.
It was not built, because at a carrier's address it would rule over strangers.

### A calm line overrules the directory

With those rules, strangers paid for each other's trouble. Three screens and an eighth of an address are soon found at a carrier. Every joiner there then waited for up to two minutes,
and a screen with one hiccup waited 4 s for each screen at the address. A directory that kept saying "full" barred the full picture for good.
Now a screen that meets no queue for a while tries anyway. On a line that is really shared, the first to overfill it makes a queue that restarts everybody's wait.

These are means of 12 seeds. The first two crowds are 60 phones at one address, and lost nothing on the one seed that was run with addresses of their own.

| Rule | Lost: own 6 Mbps lines, 40% busy for 25 s | Lost on wide lines: households of three | Dark: 30 kept apart on 20 Mbps | Dark: 60 on 10 Mbps | Dark: 30 phones on 15 Mbps |
| --- | --- | --- | --- | --- | --- |
| The directory's word stands | 14.2% | 4.5% | 0.14% | 57.7% | 4.4% |
| Calm for 4 to 12 s, doubled at each sign of crowding | 3.7% | 1.9% | 0.37% | 59.6% | 4.9% |
| The same, times four at each sign (chosen) | 4.4% | 2.0% | 0.01% | 58.8% | 4.3% |

A first version counted only a screen's own failed tries as signs. On three seeds the phones were 12% dark against 6%, because each had to learn by overfilling the line.
Strangers still lose something. To end that, a joiner would have to try the full picture first, which is what a full line cannot bear.

## Wrong guesses

- **A queue shows a shared line.** Ten homes on narrow lines of their own, behind one carrier's address, each made a queue by catching up, and gave up their only picture.
  Now only a stream that comes too slowly is reported, and nothing is given up unless the broadcast has a small picture.
- **Programs on one LAN agree on their line.** The name is a hash of the router's hardware address, and a Linux bridge changes that as ports are added.
  With the directory filtering by it, thirty real programs formed up to six trees. The simulator could not show this. The name now only orders the doors.
- **The older rules for shared lines could go.** [Line claims](line-leases.md) are still needed wherever screens cannot reach each other. Screens below a head no longer send them.

## What is left

- An origin with no entry peers gets about four visits a second from each building of 20: 160 a second for 40 buildings, beside 280 reports and counts. With entry peers it gets none.
  Its answers are bounded, so somewhere above a few hundred buildings they would form slowly. That was not run.
- A neighbour that lies in its hellos can keep a screen dark for up to a minute, and on the small picture for much longer. The simulator's liars lie only on lanes.
- The simulator's LAN has no loss and 1 Gbps. A Wi-Fi that is itself too slow has not been modelled.

## A neighbour that lies about the building's size

A screen that has the small picture from its head tries outside about once in 5 minutes times the number of screens, so that the whole building makes one try in 5 minutes. A changed head can claim any number.

| Build | Dark seconds among 100 screens on 1.2 Mbps | Among 250 |
| --- | --- | --- |
| The wait is at most 10 minutes | None, but the head's own tries began each wait again. A liar could do the same. | Not run |
| Each screen tries after 3 to 10 minutes on the small picture, however they add up | None | 29%, and 96% in the worst 10 s |

Each figure is from one simulated run. The second build also had [the fault by which tries made new heads](bugs/weak-heads-tries-hide-the-line.md), which alone gave 8.6% in that run. Neither was kept.
A liar and an honest head of a large building on a slow line send a screen the same messages, so any wait that is short for the first fills the line of the second. The directory's count is no check, since a neighbour can list screens there too.
