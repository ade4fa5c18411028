# Commands said "no origin runs" just after the origin had started

**Found by** a review, through a test that failed once in six runs.

**How it showed.** `add --data`, `revoke`, `mark` and `publish` exited with 1 and said that no origin runs, if they came just after its `ready` line. A large catalogue or a slow disk made that time longer.

**Cause.** The origin serves the stream first, and takes jobs only once it has read its archive. The commands gave up at the first try.

**Fix.** They try again for up to 30 s while a process holds the lock of a folder that has `origin.key`. After that they say that the origin has not opened its archive. With no origin they still fail at once.

**Other options and wrong turns.** Holding `ready` back until the archive is open would let a hung disk keep the stream from starting.

**Test.** TestACommandWaitsOnlyForAnOriginThatIsStarting

**Cost.** A second process on a folder is refused after 0.5 s, not at once, because the commands' look at the lock must not keep an origin from starting.
