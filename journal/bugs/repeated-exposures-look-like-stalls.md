# A slow camera whose pictures ffmpeg repeats looked like a line that keeps stalling

**Found by** an outside test of the encoders.

**How it showed.** With the documented `-vf fps=30` and exposures of 4 s, a cut to the telescope was refused or undone within seconds, and viewers saw "Source offline" in each exposure. With 10 s, seven of every ten seconds were a gap. A clock that ran 7% slow was never forgiven, so a reopening lost video.

**Cause.** ffmpeg repeats a picture only when the next has come, so each exposure arrives as one burst of short steps. The origin took the camera's pace from those steps. It also took one large picture and its tiny repeats for the signature of a full line.

**Fix.** The origin times the silences between an encoder's bytes. Two rests of 0.4 s or more in a row, with little but a burst between them, give the exposure. That is then waited for like any other, its burst is no backlog, and what the clock loses in it is forgiven. For faster cameras, growing lateness is judged by when each picture and its repeats came together.
The new test also showed that a camera with exposures of over 13 s was never replaced when it stopped, because the wait for it ended before it was overdue. It now is.

**Other options and wrong turns.** Judging steady lateness by clumps too would forgive the backlog of a still picture on a full line, whose keyframes are all alike. A pause is found there by the level of 16 s instead.

**Test.** TestATelescopeThatRepeatsItsExposuresStaysOnAir, TestAStallIsNotTakenForAnExposure, TestAnExposureThatComesAllAtOnceIsNoBacklog, and the two tests of slow clocks beside the first.

**Cost.** The first two long exposures still count as stalls. Each picture is one exposure late, and viewers say so. A line that is silent for most of the time, at a steady beat, is taken for such a camera.
