# Which version of a name is the newest

## The problem

Versions of a name were sorted by the file's own time. A frame dated 2096 by a camera with a wrong clock kept its name after it was corrected. The same bytes, added again with an earlier time, stayed listed under the wrong one. Both were found by using `add` and `get`.

## Options

None was timed: the choice is about right answers.

| Order by | Outcome |
| --- | --- |
| The file's time | The fault itself. |
| The entry's position | Right within one run of the origin. Logs have random names, so runs have no order. |
| The origin's clock | Wrong after a restart with the clock set back. |
| A counter at the origin | Starts again at 1 on an empty disk, so new versions lose until the origin has caught up. |
| The station's clock | Two stations of one telescope disagree, and nobody checks it. |
| The origin's clock, but above all that is known | Chosen. It is wrong only if the clock is behind and neither the origin nor the station knows the earlier version. |

## The design

An entry has a fourth field, `Added`. The origin sets it to the greatest of its clock, one more than the telescope's highest in its catalogue, and one more than the number that the station's receipt has for those names. It costs 9 bytes in an entry of files and 1 in a chunk's.

The first draft kept one highest number for all telescopes and took nothing from the station. An origin with an empty disk and a slow clock then signed a correction that lost, while `add` succeeded. Taking the station's number mends that. The highest number is now kept by telescope, and capped, so that a station's claim cannot disturb another's files or overflow.

The origin used to answer a repeated registration with the entry that it had. That made going back to earlier bytes impossible. It now does so only while that entry is the newest for all its names, for which it keeps a hash of each path in memory.

The unused `Seq` of a file could have held the number with no change of format. It was left alone, because one field would then have two meanings.

Entries of version 1 have no number. They count as older than all others, and keep their order by file time. Sorting them by position within a run and by time across runs is no order at all: three entries can form a cycle. Running `add` again makes the file on the station's disk the newest.

## When the order cannot be known

That design was wrong in six of six tries on real processes, in two ways. An origin with only its key and a slow clock gave a correction the lower number. And an origin restored from a backup answered "add A again" with A's old entry, though B had been added since. `get` gave the older version and exited with 0.

| Option | Outcome |
| --- | --- |
| Refuse files until the origin has read its old keepers | A restored disk looks like any other, and old keepers may be gone for good. |
| Add the station's clock, or the keepers' | A better guess, and still a guess. The station's clock is kept, but only to choose which version is listed first. |
| Take the order from the runs' checkpoints | They are dated by the same clocks. |
| Each entry names what its run knew of the other runs | Chosen. It is a version vector, and two versions that do not follow each other are reported as such. |

`Follows` costs one byte in a chunk's entry or for new names, and about 19 for each earlier run otherwise. A repeat of another run's entry is now signed anew, so adding a folder again after a restart grows the catalogue, though it uploads nothing.

The price is an exit status of 1 where the clocks happened to be right. A model of 100 random histories found one more fault before it landed: two runs with slow clocks can give the same `Added`, so a repeat must be recognised by its run too.
