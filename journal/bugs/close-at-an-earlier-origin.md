# `close` withdrew every file at an origin of the last release

**Found by** an outside test of the operator's tools.

**How it showed.** The new program was installed, and the origin had not been restarted. `close` withdrew all files, said that the archive was closed, and exited with 0.

**Cause.** A job had no version. gob dropped the field that the old origin did not know, and a curation with no field set meant a withdrawal.

**Fix.** The version goes in front of the secret, so an earlier origin sees a wrong secret and does nothing. The command then says to restart the origin. An origin refuses a command of another version in words, and a curation with no field set.

**Considered.** A version in `desk.json` would be wrong whenever a full disk keeps the last run's file.

**Test.** TestNoCommandReachesAnOriginOfAnEarlierRelease and TestAnOriginTellsACommandOfAnEarlierReleaseWhyItRefuses.

**Cost.** After an upgrade, no command works at the origin until that has been restarted.
