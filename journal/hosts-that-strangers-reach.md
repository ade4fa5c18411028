# Counting hosts that strangers reach

**The problem.** A copy counted because the origin could reach it. A stranger with the link could not, in three cases: the keeper had a private address in the origin's building,
its router let in only addresses that it had written to, or the link named it in the wrong address family.

## Private addresses

The origin took a DNS name for local until a peer came from outside, and forgot that at each start.

| Option | Result |
| --- | --- |
| Store that an outsider was seen | Still wrong before the first outsider, which is when keepers are set up |
| A flag for rehearsals | Only the origin would know it. Keepers judge each other by the link, and would disagree with the origin. |
| Decide from the link alone | Chosen. A name is public unless it is of a kind that the internet cannot resolve. The code that watched viewers' addresses is gone. |

The cost is that a broadcast on one campus network cannot use the campus's DNS name.

## Routers that filter by address

Every peer that could test a keeper has been written to by it. [A test from a spare port](strangers-and-keepers.md) had shut sound keepers out.
Now the socket notes each address that it writes to, in a set of 8 kB. A datagram from any other address of the same family and scope proves the keeper open, and its record says so.
A collision in the set can only hide a proof. For five minutes after a restart nothing is proved, since the router remembers what the last process wrote. An earlier proof at the same address stands.

Proven keepers get the first three copies. Unproven ones still count, because the last of three keepers has usually written to everybody that there is, so no small broadcast could archive.
The console, `status` and `verify` say for how much that is so. They do not fail for it.

[A later fix](bugs/filtered-keeper-counted.md) finds most such routers out with spare ports. What follows is the attempt before it.

**This stayed a bug, and is not proved impossible.** With everybody else off, nothing can tell such a keeper a fetcher's address, so the only cure is not to count it.
A newcomer could write to the origin alone until another keeper has called it, which was expected to prove even the third of three. A trial build did that: its socket dropped every archive datagram to another keeper
for 10 s, or until a stranger had got through. Three open keepers ran as real processes, each at an address of its own, until at least 30 s after the last had started.

| The keepers start | Reached by a stranger without the silence (one run) | With it (two runs) |
| --- | --- | --- |
| Together | The second and the third | The same |
| 12 s apart | The first and the second | The same: nobody called a newcomer in its 10 s |

So an origin that counted only proven keepers would have archived nothing in any of these runs, and the trial was dropped. Between two hosts, only the first datagram proves anything, and only for its receiver.
Three hosts have three such pairs, so all three are proven only if their first calls form a ring, and one early datagram breaks that for five minutes. The origin would have to assign that ring, which needs a new call.
It also needs a way round the five minutes after a restart, and round keepers that share an address with their witnesses. Each mistake in it stops all archiving, as the earlier attempt showed.

## Address families

Links now name each keeper in both families. That had been rejected because a keeper could then confirm its own list. Comparing the keys of the handshakes would not stop that,
since a dishonest keeper can show another key at each address. So two addresses confirm each other only if they are in one family.

**Tests.** TestAKeeperInTheBuildingIsNoHostBeforeAnybodyComesFromOutside, TestHoldersThatNoStrangerHasReachedAreCalledUnproven, TestTheFirstThreeHoldersAreProvenIfAnyAreAndNobodyIsShutOut,
TestKeepersWithBothAddressFamiliesServeBothWithoutTheOrigin and TestAKeeperInBothFamiliesIsNotItsOwnWitness.

## A station finds the firewall out

The attempts above all looked for proof that a keeper is open, and a small broadcast has no stranger left to give it. Proof that one is *shut* is as good, and a station is a stranger at the moment when it matters.
Its first dial either gets in, which proves the keeper, or needs an introduction. Until now the introduction spoiled that test, since the keeper wrote at once.

| Option | Verdict |
| --- | --- |
| Count every introduction as a verdict | Two lost packets would shut a sound keeper out. |
| The keeper waits before it writes, and sees whether the dial arrives | QUIC's pauses grow to 1.6 s, and an outage that ends during the dial still looks like a firewall. |
| **The keeper answers "knock first", and the client sends six datagrams and asks again** | Chosen. The two calls show that both lines work just before and after the knocks. The verdict also needs that same dial to succeed once the keeper has written. |
| Believe any client | Anybody could then stop the archiving of a broadcast whose keepers are unproven. Only a station's grant is believed. |
| A ring of first contacts | Not built, for the reasons above. It would cover the show too. |

The verdict lasts for the keeper's run, so a restart after the firewall was mended clears it. Nothing changes for a keeper that is proven, or in the simulator, whose keepers never ask for knocks.
In the test with such a firewall, `add` called the file archived on two reachable hosts, and now waits for a third.

The show's seconds and `add --data` meet no stranger, so there the keeper still counts. `add` and `close` now say "unproven". `add` asks the holders themselves at its end, since their records lag behind the proof that it has just given them.

The first verdict needed only that the dial succeeded at some time. A split between the station and the keeper that healed 1.5 s after the introduction then shut a sound keeper out, and with three keepers nothing more was archived.
The station now dials afresh once the keeper has written, and the verdict needs that to work within half a second and three round trips. A split that heals in just that moment still passes for a firewall.
A verdict that is missed leaves the keeper unproven, which `add` says.
