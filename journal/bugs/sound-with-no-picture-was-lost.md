# Sound that no picture carried was lost

**Found by** reading the ingest.

**How it showed.** The sound of a pause of over 25 s in the pictures was in no chunk. Nor was the sound after the last picture, if the encoder hung up after a stall or a long exposure.
A sender that was killed before a connection's first sound also lost up to a second of pictures.

**Cause.** Every chunk begins with a picture and states the format of its sound, and there was nowhere else to put anything.

**Fix.** The ingest writes such sound as ADTS into `not-archived/`, and the console or the sender's status names that folder. A sender also writes each picture that waits for the first sound there, and deletes that file once the spool has them.
Sound that has waited a second for its picture is saved in the same way, so a kill during an exposure or a pause loses at most that second.

**Other options.** A chunk with only sound would be a new format for every player and gateway. Repeating the last keyframe to carry the sound would put a picture into the archive that the camera did not take then.

**Tests.** TestTheSoundOfALongPauseIsKept, TestTheSoundThatOutlastsThePictureIsKept, TestTheSoundOfALongExposureOutlastsACrash and TestThePicturesBeforeTheFirstSoundOutlastACrashOfARecorder

**Cost.** These files are on one disk until the operator adds them. A slow camera with sound makes and deletes a file at each exposure.
