# Never one number twice

The problem: the origin cannot tell that its disk is old or its clock is wrong, and may start with no peer to ask.

The first scheme took the highest of its record, two numbers for each second of the broadcast, and what returning
peers showed. The independent check broke it with an empty disk, a clock set back and no old peer. Working through
that showed a second hole, which needs no wrong clock. Each start burnt a lease of 64 numbers, and the clock made
up only one a second, so a few quick restarts ran ahead of it. A start on an old disk then fell back among them.

| Option | Why not, or why |
| --- | --- |
| Wait for an old peer | An origin restored before anybody has watched would wait for ever |
| Take the time from joiners | Anybody could push the numbers up |
| A smaller lease | A full disk would stop the stream within seconds |
| A random leap at every start | With a right clock and a lost disk, numbers would no longer rise |
| Microseconds as numbers | Every restart would be a gap of many millions |
| **A block of 64 for each second, and a random leap only when the clock is unchecked or provably set back** (67dda96) | A lease is used up by the clock before the next start can sign. It cost four bytes a slice |

Only the last was built, as the others fail on paper. Two leaps collide about once in 100,000 for three-hour shows.

Signing no longer waits for the lease to be written: see [origin-disk.md](origin-disk.md).

A leap puts the numbers ahead of the clock, so each trace (the record, a peer's proof) is carried forward by its own
age. A viewer now keeps a proof on disk. Before, one that restarted with a high number had nothing to show, and
would have refused the stream for as long as the origin took to catch up. It was first saved on a timer, and the
independent check killed viewers in between. It is now written with the number itself.

The check also found that a clock which stayed before the broadcast began earned an old disk no numbers at all. Such a record now causes a leap.
So does a proof that comes late and is dated in the future or long ago: it sent any two runs that saw it to the same place.

One case cannot be decided: an old disk, a clock set back to no earlier than that disk's last write, and no old peer.
All that the origin can see is then what it would see after an ordinary restart. It collides only if the false time
is within 1/64 of a lost run's length of that run's start, as when one snapshot of a virtual machine is restored twice.

Reading the code for this found a wrong answer in the archive. `export` and the replay took the first chunk under
each number, so two origins on one key were mixed silently. They now follow one run, as a viewer does.

## Epochs of their own

The blocks had two faults. The snapshot above was one. The other came with a backup origin: a run that starts a second after another is 64 numbers
ahead of it, so two runs that go on apart meet after a minute.

| Option | Why not, or why |
| --- | --- |
| Odd and even numbers for the two origins | A step of two would be a gap, and the snapshot would remain |
| Longer blocks | They cure the second fault only. Two restores of one snapshot still compute the same block. |
| A random leap whenever no peer answers | Numbers would not rise across blind restarts with a right clock |
| 64-bit numbers, with 20 random bits more | JavaScript and jq round above 2^53 |
| **A random epoch from the last second's, and a random first place** (bfcd2a2) | Rises with the clock, and leaves the snapshot a chance of 1 in 25,000 for two shows of three hours |

Two machines in the same state can be told apart only by chance, so no scheme gives certainty there. The chance is set by how many numbers
pass in a second. Epochs pass ever more slowly so that 32 bits never run out, and the price is that it grows to 1 in 350 for a key that is a year old.

Only the last was built. Its low bits also serve as the chunk's place in the source. A new field for that would have changed the signed
header, the viewer's stored proof and the catalogue's entries. Times alone would have needed no field, but two feeds can be
half a second apart after one stall, and a viewer would then drop or repeat a second.
