# Readers prove their answer, or say that they doubt it

## The problem

`/played`, the replay, `ls`, `get` and `export` each had places where they guessed and then reported success. Scripts that drive the real programs showed three:

| Case | Before | After |
| --- | --- | --- |
| One encoder feeds both origins, and the first is killed. No frame is lost. | A gap of 17 billion chunks on `/played` and in `export` | No gap |
| Keyframes are 1.4 s apart, and the show is reopened six times. | The replay lacked 84 of the export's 645 frames. | It lacks none. |
| An origin dies just as a viewer reaches it. | `export` called a played second `unaired`, and exited with 0. | The export and the replay have it. |

The others were found by reading: a list that no origin stands behind, a span of time over dates that may be wrong, and two places that compared clocks which had never met.

**The rule.** Exit status 0 means that signed records prove every omission and every join. Otherwise a reader keeps both sides, or exits with 1 unless it has `--accept-doubt`.

## A gap means missing pictures

`chain.Seamless` decides in the viewer, and `Part.Continues` in `export`. Between keyframes the proof is the checksum of the pictures that a chunk depends on.
A keyframe depends on none, so there the new run's record must name the old run, and the places and dates must agree. After a short chunk the dates must agree within half a frame, since its origin may have ended it early.

| Option | Why not |
| --- | --- |
| A new kind of record for a jump of numbers | Readers of `/played`, and `POST /source`, refuse an event that they do not know. |
| Keep the gap, and add a count of lost seconds | A program that resets its decoder at each gap would still lose the pictures up to the next keyframe. |
| Drop the gap for opaque chunks too | They have no pictures, so only places and dates would speak for them. A gap is the safe answer. |

The chunk's line has `follows` there, so that a reader can tell such a jump from a skip. The hub proves it anew from the two chunks. Copying the last number would have vouched for any skip.

Takeovers with keyframes 0.7 and 1.4 s apart, whose chunks are long and short by turns, showed two more faults. A run's last chunk was taken to last a second, so one of 0.2 s displaced the backup's next as `unaired`.
The export lacked 1.4 s in 2 of 21 takeovers. Its count of pictures now gives its length. And after two takeovers within a second, only the twin that was not chosen named the chunk before, which made a false gap.

A cut to a keyframe that is older than the last picture is a `step-back`. A stand-in can only begin at a keyframe, so the live show has that step, of up to 2 s.

| Option | Verdict |
| --- | --- |
| Name it, and exit with 0, since the records prove it | The first choice. But a script then publishes a file that shows a moment twice, and nobody has read the event. |
| Drop the last pictures before the cut | Not built. It loses pictures and sound that viewers played, and the export would differ from the replay. |
| Have the stand-in wait for its next keyframe | Not built. Viewers would wait up to 2 s longer, and the archive would have a hole in place of the step. |
| Exit with 1 at every step | Not chosen. SRT waits 250 ms or more for repairs, so a plain cut from an RTMP camera to an SRT one would need a flag. |
| **Exit with 1, unless the log has the operator's cut there and the step is within a line's 3 s** | Chosen. The file keeps every picture. |

## The replay goes on at a keyframe inside a chunk

The catalogue does not say which chunks have one. A new fact there would help no stored archive, so the replay reads the chunks after each gap, as `export` does, and both cut with `Content.FromKeyframe`.
With a keyframe at the start of every second chunk, that costs one more chunk for half the gaps. A playlist spends at most 10 s on it.

## The last unseen seconds of a run are kept

Only a later chunk of the same run shows whether viewers came and fetched an unseen one. The last 9 s of a run have no such witness.

| Option | Why not |
| --- | --- |
| The origin serves no chunk that it has marked as unseen | The mark would be true, but viewers would lose the seconds that they now catch up on after each short outage. |
| The origin writes to its disk before it serves its first viewer | It puts a disk on the path of a takeover. |
| Leave them out, and exit with 1 | The replay has no exit status, and would still lack them. A takeover between two encoders would need a flag. |

The cost is up to 9 s of the other origin's pictures in the replay, named as a `fork`, when a parted origin had other pictures than the audience. With one stream at both origins they are twins, and cost nothing.

## Clocks that never met

A late second is neither displaced by, nor ordered among, chunks of a clock that its own never met. The order of signing places it. If the dates say otherwise, it is `date-unknown`, and `--order time` goes by them.

The judge of late seconds tries each place that such a second can have among the cuts of an unmet clock, and takes it if any of them wants its telescope.
A first try did that for all unmet clocks. After two plain restarts it would have archived a passed-over telescope, so cuts from before the sender's own last clock count as earlier.
Random stories of cuts, restarts with other clocks and a dropped line then broke that on the real programs, in 2 of 6. The judge never tried the place before all such cuts, and took a cut that was dated in the future for an earlier one.
Both are right only for a second on the present clock. The fix passed those six stories and four more.
One hole was left. If the sender's last clock had no cut, the dates of other clocks were believed as far as they lay before the second, so a later start whose clock was behind could make a second unwanted.
Each clock's start is now logged with the version of the last choice before it, so no date of another clock is believed. If that note is missing, every place among the cuts is tried, which can only want more.
Noting the telescope on air again at each start would have needed no new value, but after a cut that has not yet gone on air it would make the former telescope wanted.
Telling the sender that the second is doubtful was rejected: the user would have to judge what readers can keep and name by themselves.

## Which lists are in doubt

`get` and `export` doubt a list if the archive is not closed and no origin answers. Requiring a *current* list was the first idea, but an origin that was off for 30 s confirms none until its operator vouches,
so a plain restart would have needed a flag. That left one wrong answer in reach: the first origin returned, with its keepers, after the backup had archived a file among others, and `get` lacked it with exit status 0.
So an origin counts as none if it confirms no list, and both the other origin and keepers on three hosts have been silent since its start. Without those keepers in the rule, a backup that was off since a rehearsal made `export` fail. Asking that the other answers *now* made `get` exit with 1 just after a plain takeover.
The price is that `get` and `export` wait 5 s for a silent origin, where they waited 1.3 s. A file that was asked for by name or hash is verified and whole. So is an exported span that has no gap and ends within the list. `ls` says what its list is complete for.

### An origin that answers, and confirms nothing

A single origin's answer was taken as enough. A snapshot that heard one of its four keepers then let `get` exit with 0, without a file that the other three had.
An origin now counts as none while it has not heard enough earlier keepers since a start or a pause, while its witnesses are gone, if it knew no keeper before its computer restarted, or if its note names entries that it lacks.
In its first minute it keeps the reader waiting for up to 15 s, so that `get` just after a restart does not fail.

We tried the strict rule too: exit status 0 only if the origin knows all its earlier runs. `get` then failed after a plain restart of the origin's computer with all its keepers on, and would after any stop of over 30 s.
That restart and a snapshot whose keepers have all missed a later run [are the same to every peer](only-a-brief-break.md), so one of them must get the wrong status. The restart is the common one, and both say that the archive may have more.
