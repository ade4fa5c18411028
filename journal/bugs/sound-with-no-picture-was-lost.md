# Sound that no picture carried was lost

**Found by** reading the ingest.

**How it showed.** The sound of a pause of over 25 s in the pictures was in no chunk. Nor was the sound after the last picture, if the encoder hung up after a stall or a long exposure.
A sender that was killed before a connection's first sound also lost up to a second of pictures.

**Cause.** Every chunk begins with a picture and states the format of its sound, and there was nowhere else to put anything.

**Fix.** The ingest writes such sound as ADTS into `not-archived/`, and the console or the sender's status names that folder. A sender also writes each picture that waits for the first sound there, and deletes that file once the spool has them.

**Other options.** A chunk with only sound would be a new format for every player and gateway. Repeating the last keyframe to carry the sound would put a picture into the archive that the camera did not take then.

**Tests.** TestTheSoundOfALongPauseIsKept, TestTheSoundThatOutlastsThePictureIsKept and TestThePicturesBeforeTheFirstSoundOutlastACrashOfARecorder

**Cost.** These files are on one disk until the operator adds them. A kill during a pause still loses the sound that waits for a picture, which is at most 102 s at 48 kHz.
