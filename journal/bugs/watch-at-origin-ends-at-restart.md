# A watch at the origin ended when the origin restarted

**Found by** an outside test of the operator's tools.

**How it showed.** `add --data --watch` exited with 1 at an ordinary restart of the origin, and added nothing for the rest of the night. A station's watch goes on.

**Cause.** The origin does the job, and the command gave up when its connection broke.

**Fix.** A watch whose connection has broken offers its job again every second, until an origin on that folder acts. The receipt says what is archived already.

**A wrong turn.** The first version simply ran the job again. A review found that this made each watched file the newest version, and so undid a correction that had been added from elsewhere. It also ended if one of its paths had gone.
The job now carries the files that it has reported, and leaves their order alone. For that, a job may take 256 MiB in place of 8.
A separate check of that fix then found that the job still counted their copies, and added them again if a keeper was off at that moment. It did the same at an origin that was restored from its key, whose list was still short. It now checks neither copies nor the list for them.
The independent check then saw it print "archived" for them again, even with every copy gone. It now says nothing more of them, like a watch that was never interrupted.

**Tests.** TestAWatchAtTheOriginGoesOnAfterARestart and TestAWatchThatResumesAtTheOriginUndoesNoCorrection

**Cost.** Nothing looks at the folders while the origin is away, and its list of failed files ends with it. So such a watch says that when it is stopped, and still exits with 1.
An exit with 0 would hide a frame that was removed unarchived.
