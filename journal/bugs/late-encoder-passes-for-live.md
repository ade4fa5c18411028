# An encoder that began behind passed for live

**Found by** a checker of viewers' records. ffmpeg started in a drop of 2.5 s, on a line of half its rate. Viewers said "live" of pictures that were 11.7 s old.

**Cause.** The first picture was dated by its arrival, and only a connection that gained was doubted. This one had a queue and lost.

**Fix.** A connection that falls a second behind before it was ever seen on time carries the doubt of a whole queue, until it has been on time for 4 s. The oldest picture that was then called live was 7.3 s old.
That doubt only counts as lag. Setting such video aside after a reopening would hit every encoder with a slow start.

**Test.** TestAnEncoderThatIsBehindFromItsStartPassesForNoYoungerThanItIs

**Cost.** Viewers of such an encoder say "behind" sooner than they may need to.
