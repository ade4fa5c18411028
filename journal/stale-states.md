# Why viewers said "behind" when they were not, and "live" when they were behind

The independent check failed in both ways, each time only now and then.

## "Behind" on a new run

TestTheOriginRestarts restarts the origin with its clock an hour back. Until a viewer has that run's time, it reads the run's chunks by
the old clock, so they seem an hour old. In 3 of 6 runs, one viewer said "behind" for just under 3 s, and the limit is 3 s.

A log of its requests showed why. It heard of the new run 1.6 s before the stream came, and asked for the time through a parent that had no way to the
origin yet. By the time the stream came, its pause between requests had grown to 1.6 s. The test killed that run before the next request, so the time never came.

| Option | Outcome |
| --- | --- |
| Take a new run's first slice to be no older than the last run's newest | Not built. With two origins that is false, and old video would pass for live. |
| Hold the picture until the time is known | Not built. It trades a wrong label for a frozen picture. |
| Ask for the time with every question to the origin | Not built. It adds to the origin's traffic just when the whole audience asks. |
| **Ask at once when a new run's stream comes, or comes from a new parent** | No viewer said "behind" in 3 runs. Of 30,200 simulated viewers, none said it for over 3 s, where one did before. |

A viewer that first gets a run's slices after that run has ended still cannot date them, and says "behind" until the next run comes.

## "Live" after the machine had stalled

Twice, on a machine that froze several times in a row, viewers said "live" over 9 s after their newest chunk was made. The first guess was a status
that had gone stale in the viewer. But a viewer works its state out again in every turn, from a clock that runs on during a freeze.

The origin was wrong. After a freeze it dates the source's backlog from when the freeze began, or keeps it from viewers. A second freeze, before that
backlog was read, made it forget the first. After freezes of 2.1 and 0.8 s it dated a chunk 2.1 s too late, and after 5, 0.5 and 0.5 s by 5.6 s.
A freeze now prolongs the last one if that one's backlog may still be unread. The two failures have no logs, so it is not proved that this was their cause.

If only the encoder freezes, the origin cannot tell its first late chunk from the end of a pause, and dates it by its arrival.
