# The operator's decisions are merged, never copied

The origin that stood by used to copy the rate from beacons and the programme from the stream. Neither had a date, so
whichever origin acted was right, even one that had been away for an hour.

## The design

`internal/tree/decision` is a set with one entry for each thing that can be decided: the rate, title, countdown, announcement, cut
and end, and each marker and telescope. An entry has a version, and a merge keeps the later one. Empty is a value, so a removal is a decision too.

- **Versions** are the broadcast's time, or just after the entry that they replace. A counter alone would order two decisions made
  during a split by chance. The version is per key, so one origin with a clock that is far ahead spoils the order of nothing else.
- **Exchange.** Each beacon has the set's digest. While the digests differ it also has a page of up to 940 bytes, newest first.
  Beacons are already signed and proof against replay. A control waits up to 1 s for the digests to agree before it answers.
- **Flags** are decisions at the start at which they change. An origin with no record cannot tell, so its flags get a lower *basis*
  than any decision, and a backup's a lower one still. Otherwise a new backup's default `--stream` would set the rate.
- **Markers** use their version as the Seq of the archive's record, so the same merge works between the console and the archive.
- **What is on air** is an entry apart from the cut. If a failover counted as a cut, an origin that had lost its line, and so its feeds,
  would overrule the operator at the other.
- [Removals are kept for good](bugs/forgotten-removal-comes-back.md).

## The end

The end has a second source: viewers show what other runs signed. That matters when the other origin cannot be asked.
A statement that is later than the last decision, and says otherwise, becomes the entry `end/shown`. Three rules keep an origin that
had merely not heard of an end from counting as proof of a reopening:

- An origin takes no statement while its own decision has not reached the other origin.
- One that follows a decision late notes when, in `end/heard`. What it signed until then proves nothing.
- One that acts ignores runs that began above its own.

## Options that were dropped

| Option | Why not |
| --- | --- |
| Versions in the notes, so that viewers carry the whole set | Removals and telescopes do not fit the 2,000 bytes, and one version for all the notes rolls back a decision that their signer never knew of. |
| An origin that follows an end decides it again, with a new date | That beats a reopening made within the same round trip. |
| A count of reopenings in each slice | Four bits are free, and an origin with no disk does not know the count. |

## Limits

One origin that is restored from its key alone takes the title, countdown, announcement, markers, the telescope on air and a
higher rate from the notes of a viewer that is still running. It cannot tell whether its flags are new, so these win over `--title` and `--starts`.
Other telescopes that were added on the console are on no viewer, and must be added again.
