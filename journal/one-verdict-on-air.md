# One function says whether a second was on air

## The problem

The slicer, the path for late seconds and the archive's readers each turned dates into a verdict by rules of their own. Each had its own form of doubt, and a fix to one missed the others.
That is how [a paused camera's pictures from off air](bugs/paused-camera-archives-off-air.md) were refused live and archived late.

## The decision

`offair.Stretches.Judge` takes a second's date, its arrival, which of the two is true if that is known, and whether its clock is only guessed.
It answers on air, off air, or that the second only seems so. Every comparison of a second with a time off air goes through it.

| Who | What it gives | What it does when nobody can be sure | What was deleted |
| --- | --- | --- | --- |
| The slicer | The date, and the time in which the chunk came | It waits for an explanation. With none, it archives what came on air, and sets the rest aside. | Its own verdict, a flag for the arrival, and a second judging of waiting chunks |
| Late seconds | The same, as the sender has noted them | The sender keeps the second, and exits with 1. | Its own readings and verdict |
| Readers | The date on each stretch's clock | They go by the date, name the chunk, and `export` exits with 1. | Two separate passes for sure and unsure chunks |
| The origin's spool and viewers | One date | | |

The origin's account of what a sender owes asks it too, for the second's first instant.

Two answers changed. The slicer now judges an arrival by the other origin's ends too. A second whose clock was never compared is now unsure even if its date is off air, so its sender offers `--accept`.

## What stays apart

Putting a chunk on a stretch's clock is still the readers' own work, with [all its cases](off-air.md). Those say what is known, and none could go without losing a known case.
Unsure seconds that seem to be on air are still published in two places. Leaving them out of the replay would drop a backup's whole part after some restarts. At the slicer, it would lose [what a paused camera sent after a reopening](bugs/paused-camera-loses-on-air-seconds.md).
