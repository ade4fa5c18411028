# SRT lost what was sent during a freeze of the origin, and its last frames

**Found by** an outside test of encoders.

**How it showed.** After a freeze of 3 s the archive lacked 67 pictures, and 20 more were spoilt. With the printed address, ffmpeg also lost its last frames at a disconnect.

**Cause.** The socket had the system's default buffer, and the encoder forgets a packet after a second. The library also drops what waits beyond 1,024 packets. The printed address lacked `linger=1`.

**Fix.** The socket asks for 4 MB, and packets are taken from the library into a queue of 16,384. The printed address has `linger=1` and `snddropdelay=5000000`. The buffer alone cured the freeze, and so did `snddropdelay` with the 208 kB that many Linux systems grant.

**Test.** TestSRTLosesNothingWhileTheOriginIsFrozen and TestSRTLosesNothingWhileTheSinkIsHeld

**Cost.** The printed address needs quotes in a shell. A freeze of over 5 s still ends the connection.
