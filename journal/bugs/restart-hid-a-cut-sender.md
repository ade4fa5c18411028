# A restart turned a sender's failed line into a time off air

**Found by** a tester of the fix for senders that are cut off.

**How it showed.** The sender was cut off for 30 s, and the origin restarted 5 s into that. Four viewers missed 120 s. The report had 10 s dark, and 21 s off air with no cause.

**Cause.** Only the process that saw a sender fall silent knows that it was cut off. Storing that would not be enough, since the line can also fail while no origin runs.

**Fix.** If the records break off on air and go on with no source, the report calls the time unknown until the picture is back or the show is ended.

**Test.** TestASilenceWhoseBeginningNoOriginRecordedIsUnknown

**Cost.** A source that was stopped on purpose during a restart makes unknown time too. The console's dark share still lacks those seconds.
