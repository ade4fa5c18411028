# With open GOPs, a seek in the Archive page's replay landed at an earlier place

**Found by** a trial of the pages.

**How it showed.** With x264's open GOPs and B-pyramid, a seek from 2 s to 20.5 s went on from 3.5 s, and the page said that it had skipped something. It could then fail three times more, and stop.

**Cause.** Chromium's decoder fails when it jumps to a recovery point, as on the live page. There were two faults in what followed.

1. The page started again a second after the last picture that it had shown, which was from before the seek. It did so after a failed download too.
2. Only the first segment that a new decoder asked for got the grey pictures. If that had no keyframe, hls.js went back to one that had, which came without them.

**Fix.** The page notes the time that a seek aims at. If the decoder fails within a second of playing there, a new one starts at that time, and nothing is skipped unless that fails too.
Every page asks for the grey pictures until its video has been given a keyframe. Seven seeks then each went on within 0.3 s of their aim.

**Test.** TestASeekInAReplayWithOpenGOPsLandsWhereItAims

**Cost.** Such a seek takes about half a second, and a paused replay plays on after it. The aim is kept as a date, and the first two seconds of a piped file share theirs. So a seek to those goes on from the first.
