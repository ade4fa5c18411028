# SRT's latency moved each end and reopening

**Found by** an outside test of sending from the field.

**How it showed.** With a latency of 4 s, that much from off air was published after a reopening, and as much from before the end was lost.

**Cause.** Only the latency that umbra chose was taken into account, not a longer one that the encoder asked for. And it was added to a picture's doubt, not taken off its date.

**Fix.** The latency is read from the handshake, and pictures are dated that much earlier. They are then judged like any that were held up on their way. The waits for a caller that has left follow it too, since a latency of over 2 s also cost a stream's last frames.

**Test.** TestPicturesAreDatedBeforeTheLatencyThatAnSRTEncoderAsksFor.

**Cost.** Viewers count the latency as lag, which it is.
