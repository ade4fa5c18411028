# One rule for every deletion

## The problem

A keeper deleted in four places, each with its own reasoning. Three of them lost archived data with every host up.

| Case | What the keeper believed | What was true |
| --- | --- | --- |
| The second shelf of a file | Its catalogue was whole and did not list the shelf, so nothing was promised. | The origin had counted its ack, and sent the entry only to the first shelf's holders. |
| A half, at night | Three sleeping holders still counted, so the half was not needed. | The halves were the only way to fetch the file. |
| A whole copy | Three holders had proved one random piece each. | One piece had rotted on all three. With 64 pieces, all three pass 95 times in 100. |

These were found by using the product. No checker saw them, because none retired a keeper. The tests in `internal/archive/deletion_test.go` now show each one. On 09c4f6f five of the six fail; the sixth shows that eviction still works.

## The decision

`keeper/deletion` has the rule as a pure function, and one guard that gives all acks and proofs and does all deleting. The format page states the rule, and the package's comment has the argument that it keeps three hosts in any order of events.

The options below were weighed by argument. Only the chosen ones were built.

### What counts as proof

| Option | Verdict |
| --- | --- |
| More random pieces | Rot is usually in one piece, so only reading them all finds it. |
| The prover reads its copy and says yes | This finds rot, but a keeper that threw the shelf away can say yes too. |
| One hash of the nonce and the whole shelf | An asker with one damaged piece, or with only a half, cannot check it. |
| **One hash for each piece** | Chosen. The reply is at most 9 kB. The asker checks every piece that it could lose. For a half, the prover cuts that half while it reads. |

The price is that each prover reads the shelf once, and the asker reads it once for each prover. The proof of one piece is still used first, to learn cheaply how many copies to make. The full proofs come after the copying, which can take minutes, so that they are fresh when the file is deleted.

### How an abandoned upload goes

| Option | Verdict |
| --- | --- |
| The keeper's catalogue is whole, and lacks it | This was the fault. An entry can be signed a moment after any such test. |
| Ask the origin | An origin on an old disk does not know what it has signed, and the origin may be gone for good. |
| Mark each shelf when it is acknowledged | Shelves from 09c4f6f have no mark, and would pass for abandoned. A lost mark would lose data. |
| **Mark each upload until it is acknowledged** | Chosen. A lost mark only keeps a shelf for longer. It costs one folder sync before an upload's first ack, and nothing for chunks from the tree. |
| Let keepers hand over shelves that have no entry, without limit | Anybody can be a keeper, so anybody could fill the pledges with bytes that are never deleted. |
| Never hand them over | Built first. The last three holders of an abandoned upload could never finish retiring. |
| **Hand them over, up to an eighth of the taker's pledge** | Chosen for the shelves that have no mark. It needs no origin, and works for shelves from 09c4f6f. |

This leaves two costs. A shelf that was acknowledged and never listed stays on three hosts for good, and so does an abandoned upload from 09c4f6f, until [a later fix](bugs/unlisted-upload-stays.md). And a hostile keeper can fill an eighth of each pledge with bytes of its own. It cannot get them listed.

## Does the model test see a weaker rule?

`TestNoOrderOfEventsDeletesAnArchivedShelf` runs real guards and stores on model disks, with six keepers on five hosts. It does not run the code that picks successors. Each row is one change to the real code, run with the default 100 checks from each of three starting states.

| Change | Found by |
| --- | --- |
| Two hosts are enough | The model |
| Keepers are counted, not hosts | The model |
| A shelf with no entry needs no proofs | The model |
| The prover need not have the entry | The model |
| A half needs no proofs | The model |
| A keeper proves while it tries to delete | The model |
| A keeper proves while it retires | The model |
| An ack leaves the mark in place | The model |
| The nonce never changes | The model |
| Only the first piece is proved | The model |
| The mark's removal is not synced | `TestAnAckSurvivesAPowerCutAtAnyStep` only |
| Proofs never grow old | `TestWhatMayBeDeleted` only |

The first model missed the sixth row, in which keepers count on each other: random steps seldom opened enough attempts at once. A step in which several keepers delete together finds it.
