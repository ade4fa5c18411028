# An origin's restart made viewers at a carrier's address give the full picture up

**Found by** the simulator's checker, as `lost-to-joiner` in `--lines` 93 and 910438.

**How it showed.** A viewer with 50 Mbps left a sound parent 2.5 s after the origin had quit, and stayed on the small picture while joiners got the full one.

**Cause.** A viewer judges its line only when the stream arrives, so one queue just before the silence stood for all of it. A screen that shares its address gives way if its line stays full while its directory does not answer. The directory was the origin.

**Fix.** A line does not count as full while the parent has nothing to send.

**Test.** TestALineOnWhichNothingIsSentIsNotFull

**Cost.** None was found.
