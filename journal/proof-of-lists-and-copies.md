# What "archived" and "listed" rest on

Four answers rested on less than they claimed. The aim was to count only what is proven, and otherwise to wait or to say "may be short".
One is now fixed, two are fixed in part, and the attempt at the fourth failed.

## An ack binds, whether or not the shelf is listed

Two full keepers acknowledged an upload while a third one's disk stalled. They then had a current list, which rightly lacked the shelf, and deleted it to make room.
The origin signed the entry on their acks. `add` failed, but `ls` listed a file that no keeper had, in 2 of 6 runs.

| Option | Verdict |
| --- | --- |
| Bind for the 5 minutes that a listed shelf's ack does | An abandoned upload would keep the room for longer than the 2 minutes that the next `add` waits. |
| The origin calls no list current while it collects acks | Every reader would wait for any station's slowest keeper. |
| **Bind for 20 ticks, and sign only on acks asked for within 15** | Chosen. That is 60 s and 45 s. An origin that took longer asks again. |

At first the ack also kept the copy from giving way as an extra one. That pinned each second of the show on its whole committee for a minute, for no gain.
The keeper asks whether an ack still binds when its attempt begins, and not when it deletes. Otherwise a list from just before the signing could justify a deletion just after the term.

## A filtered list is checked against the origin or the logs

A search took the word of two keepers that agreed, unless it had no filter. Nothing but all the names can prove that a pattern has no further match.

| Option | Cost |
| --- | --- |
| Always read the signed logs | A million files make an `ls` of one name read the whole catalogue, where it took 0.4 s. |
| Always have the origin search again | It cannot send every reader a long list, and it may be off. |
| A signed tree of names | It would prove names and folders, but no pattern, and needs a new kind of checkpoint. Not built. |
| **The origin for up to 16 entries, and otherwise up to 4 MiB of the logs** | Chosen. A command reads at most 4 MiB more. |

Liars cannot make an archive look larger, since only entries that verify count towards the 4 MiB. If they withhold the logs, the list may be short.

A viewer's pages are made anew every few seconds, and must come at once. So each view reads the logs for at most 2 s, in an archive of up to 4,000 files, and keeps what it got.
Once it has them all, the viewer makes its own pages, as it already did beside a lone keeper. The size is a keeper's claim, since a false one only brings the warning.

Every other list of files that rests on two keepers now says so. A review found that `ls` of over 20,000 files is one of those, with or without a filter.
Exit status 1 and 503 for mirrors were rejected there: they would have failed every honest large archive whose origin is off, which is how an archive spends most of its life.

## The operator may name keepers that it trusts

Three addresses of one person look like three people, so no default can tell. With `--trusted-keeper`, an entry names exactly three holders, one of them trusted, so every later count of the quorum includes it.
A station learns of those keepers from the origin's refusal, has one of them pull the shelf from the others, and prefers it from then on.
Keepers are named by their public keys. An address can pass to somebody else, and a peer's short name has only 64 bits.

At first a backup needed the same flags. On the real programs, a plain restart of the first origin then handed over to a backup without them, which archived a file on no trusted keeper, with exit status 0.
The origins' reports now carry the keys, and a backup that names none stores and uses the first origin's. The first does not follow the backup, or a dead backup's keys could never be dropped.

## Counting only keepers that a stranger has reached failed

A keeper behind a firewall that opens to each address which it has written to passes every test that its peers can make. Keepers already say whether a stranger has reached them, and new copies prefer those.
The attempt had the origin count no other keeper's ack. In `e2e/carriers`, both tests with three open keepers in three places then archived nothing in 60 s.
A keeper has written to every peer of a small broadcast, so the last one to join meets no stranger. That would stop the ordinary rehearsal to guard against a rare firewall, so it was undone.
The console and `archive status` go on calling such items unproven, and a trusted keeper with an open port avoids the case.

A second look asked who else could prove such a keeper. A new port proves nothing, since that firewall goes by address, and `keeper/router.go` already tries spare ports for the routers that go by port.
Any peer that the keeper has written to is let in, so only the first datagram between two hosts is evidence, and only for the one that receives it. Three keepers could each be proven if they first wrote to each other in a ring.
That was not built: it needs an order among joiners, and one change of address leaves no stranger again. So this is no proven limit. No byte is lost, and any other peer that is up restores the way in, but `add` does not mention it.

[A station can now find such a keeper out](hosts-that-strangers-reach.md#a-station-finds-the-firewall-out).

## The replay and mirrors

A viewer's search for the show took two keepers' word and said nothing. It gets each log of chunks whole, so a hole there shows by itself, and the viewer has the other logs for its own pages.
So the usual check costs it next to nothing. In an archive of over 4,000 files, where it keeps no logs, the replay's list says that it is unproven.

503 for mirrors had been rejected, since it would fail every large archive whose origin is off. A mirror is patient, though, where a page is not.
For 10 minutes after a mirror's request, a viewer has the origin check each page, or else copies up to 32 MiB of the logs. Only beyond both does rclone get 503.

## No default for trusted keepers

Servers that show the operator's pass are the operator's, so their keepers could count as trusted with no flag. But most servers keep nothing, and a rented one is switched off after the show.
From then on nothing could be archived, for a reason that the operator never chose. If trust lapsed whenever those servers are silent, it would promise nothing. So it stays a flag, and `add` says when it is not in use.

A trial build then took the other safe default, and called nothing archived without a trusted keeper. TestOnePersonWithThreeAddressesCannotLoseAFile no longer showed the loss.
But on the real programs, an origin with three honest keepers and no flag archived nothing, and `export` had no frame. It was dropped.
No rule can lie between the two: the three keepers of that test run the unchanged program until they stop, so the origin gets the same messages as from three volunteers. Only the operator has more to go by.
`close` now says so as `add` does, since the show's seconds never pass through `add`, and people clear their cards after closing.
