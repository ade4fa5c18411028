# An origin that hears no earlier peer waits for its operator

## The problem

[An earlier entry](what-an-origin-cannot-know.md#a-rollback-that-looks-like-a-restart) proves that an origin cannot be both right and unattended while all its peers are silent, and chose to be unattended.
So a snapshot took a replaced token, and one with the computer's memory let a revoked station add. Besides, the one click that ended a copy's hold also released the key of a telescope that had been removed.
We now choose to be right in that case, which costs a click.

## Secrets

Every start but a broadcast's first begins with the secrets held. A known copy still needs the peers that must know of a replacement. Any other start needs one earlier peer.

| Who counts | How the origin knows that it is an earlier one |
| --- | --- |
| A keeper | The disk's roster had it, and it was a keeper before the hold began. |
| The other origin | It does not say that it is an unconfirmed copy. |
| A viewer or a server | It shows a slice of a run that the disk knows, or its key is among the latest 256 that the origin has fed or listed. |

| Option | Why not |
| --- | --- |
| Count any viewer | Whoever has the leaked key can start one. |
| Count a slice of any earlier run | A slice of a run that the disk lacks proves the disk old. |
| Count only runs in `broadcast.json` | A restart on a full disk would wait though its viewers are there. So the note in the temporary folder has the last epoch too. |
| Give copies the weaker rule too | It would delete most code, but one outdated keeper would then revive a secret on a disk that is known to be old. |
| Print a new token at every start | Scripts rely on one token. The first line waits for the answer instead, for 2 s at most, and has a new token only if none came. |

The first version went by slices and the roster alone. An old test then failed: its keepers had restarted, so they had no slice, and the origin had died before it had saved its roster. Hence the list of keys.

Callers wait for 10 s, as they did for a copy, because ffmpeg exits when it is refused.

The click now holds each telescope until the operator names it. While any is held, the origin goes on telling the other that it holds secrets. Otherwise the other would take the click for a confirmation of all its keys.

## Stations and lists

A snapshot with memory has no start. All that it can notice is that its peers are gone. So a single origin keeps a set of witnesses, which is renewed only when one of them is heard.
It admits a station or confirms a list only if it has heard one in the last half tick, or one answers a call.
Its answer to a search cannot wait for a call, and with that limit healthy lists were now and then not current. So it counts the answers to the roll call too, and allows a search a few seconds.

The roster's silences seemed to give that for free. But gossip echoes them with its own delay, so a dead keeper was heard a few milliseconds later each time, and that made the newcomers witnesses. Only answers to the origin's own calls count.

Waiting until the keepers count as absent was simpler, but that takes 36 s, in which a mirror could have deleted files.
The first version also refused stations that were authorised after the witnesses had fallen silent. Four tests of the archive failed, and the manual promises that a new station file works. Those now pass unchanged.

## What stays

Only the second of these is a true limit. The others are choices, since an origin could hold more at the price of clicks in ordinary use.

- A disk that never had a peer has nobody to ask, and goes on. So a snapshot from before the first viewer or keeper takes a replaced token until a keeper or the other origin brings the new one.
- An earlier peer that was itself cut off from the later run answers for the disk, though it knows no more.
- A snapshot with memory keeps its token and keys until a peer brings the newer ones. Holding them would shut the operator out at each outage of the line. For a few seconds after it wakes, it still takes its witnesses for fresh.

## Two of those choices were taken back

A disk that never had a peer now goes on only if the note in the temporary folder is there, since that has any later secret. After a restart of the computer it asks the operator, as its lists already did.
A system that can keep no note goes on, or each restart of a rehearsal would need a click.

A snapshot with memory usually has its clock set soon after it wakes. An origin whose clock leaps forward, and whose peers are all gone 5 s later, starts again inside its process. That reuses every rule of a start.

| Option | Why not |
| --- | --- |
| Hold the secrets whenever the peers are gone | The encoder beside the origin could not reconnect during an outage of the line, and those seconds would be lost. |
| Hold them at every leap | A small computer sets its clock minutes after it boots, perhaps in mid-show. |
| Refuse only callers from outside while the peers are gone | A tunnel looks like the inside, and a remote telescope could not connect while the keepers are off for the night. |

Until its clock is set, such a snapshot has the same inputs as an origin whose line has failed.

## Starting again was the wrong tool

A second engineer broke that restart in three ways, each with a test.

- The origin judged 5 s after the leap, and a dead child stays listed for 7 s. A snapshot whose clock is set as it wakes, which is the usual case, was never held.
- A viewer or keeper that came in those 5 s was written to the disk, and then answered for the new start as an earlier peer.
- A laptop that has slept shows both signs until its line is back. The restart hung up on its encoder, which ffmpeg does not outlast, and would have dropped any seconds that waited in memory.

The origin now begins its hold again in place, 9 s after the leap, and goes by the peers that it knew at the leap. That also covers `--stdin`.
The price is that an encoder which is already connected stays on air. Hanging up would lose a real show's seconds in the common case, to shorten a leak in the rare one.
