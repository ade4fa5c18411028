# A second origin took an SRT port that was in use

**Found by** an outside test of limits and hangs.

**How it showed.** A rehearsal was started with the same `--srt` port. It started, got the encoder's packets, and the show went off air. `--srt localhost:PORT` was refused.

**Cause.** The SRT library sets SO_REUSEADDR, which lets two UDP sockets share a port, and it takes only numeric addresses. By reading, it also gives its socket up at any error in reading, and that ended the origin.

**Fix.** The option is cleared before the bind, and names are resolved first. A socket that fails is opened again, with a warning.

**Test.** TestAnSRTPortInUseIsRefused, TestSRTListensOnAName and TestAFailedSRTSocketIsOpenedAgain

**Cost.** None. An SRT encoder must still connect again after the socket has failed.
