# A sender in reserve exited with 1 when all sources stopped with no end

**Found by** an outside test of senders, as a lead.

**How it showed.** The telescope on air stopped, and the reserve recorded 3 s more while its line was down. After Ctrl-C it waited 15 s with the line back, and left those seconds on its disk.

**Cause.** The origin waited 30 s before it called that time a hole, in case a long exposure was under way.

**Fix.** A slow camera gives a sign of life each second. So 8 s without one show that no exposure is under way, and by then no sender can bring that second in time for viewers.

**Test.** TestAReserveLearnsSoonThatItIsNeededOnceAllSourcesHaveStopped. On real programs the sender now exits with 0, and the export has its 3 s.

**Cost.** If a direct encoder's line is silent for over 8 s and then brings its backlog, the archive can have a reserve's seconds for that time too.
