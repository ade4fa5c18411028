# Keeping what is not archived

Senders and origins used to delete video on verdicts about what was on air. Each verdict rests on dates and on decisions that may not have arrived, and outside tests kept finding wrong ones.
Now a verdict decides only what is published. A second that has been recorded by a sender, or signed by an origin, is deleted when it is archived, and otherwise set aside.

| Who | Keeps | Where | Until |
| --- | --- | --- | --- |
| A sender | What is not wanted | `not-wanted/` | The recording needs the room |
| A sender | What may be wanted, or is another broadcast's | Its tape | The user decides. The exit is 1. |
| An origin | What it signed and takes to be from off air, and what came on air and could not be shown | `maybe-on-air/` | The operator deletes it |
| An origin that stands by | The other's chunks | `followed/` | They are archived |

## What is still not kept

None of these designs was built.

| Case | Design | Why not |
| --- | --- | --- |
| A power cut while the origin's disk hangs, with no keeper and no backup | Hold each chunk back until the disk has it | A hanging disk would stop the live show. |
| | Have viewers hand the seconds back | They hold only the last few, and a restart after a power cut takes longer than that. |
| A sender is killed before a connection's first sound | Write the pictures without waiting for the sound's format | Every recording would then lack its sound up to the second keyframe. |
| | Log the encoder's bytes | It needs a second stored format, for one second at the start of a connection. |
| The sound of a pause of over 25 s | Chunks with sound alone | Every reader requires a picture in each chunk. |
| Exactly 16 packets are lost before a pipe | | MPEG-TS counts them from 0 to 15, and need not state a picture's length. |
| Dates from before a clock was set forward, across a break | Mark them as unsure | The chunks are signed already, so it needs a new field in the run's record, and in every reader. |
