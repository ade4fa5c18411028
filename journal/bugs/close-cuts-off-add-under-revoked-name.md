# `close` cut off an `add` at the origin under a revoked name

**Found by** an outside test of the operator's tools.

**How it showed.** A station was revoked, and the operator later added a file under its name with `--data`. `close` exited with 0 during the upload, so the file could never be archived.

**Cause.** A revocation voids the debts of that name, but it binds only station files. The origin's own adds were booked under the same name.

**Fix.** Such an add is booked under a name that no station can have, so no revocation voids it.

**Other options.** Counting a revoked debt while it is heard would have missed an add that was interrupted.

**Test.** TestAnAddAtTheOriginUnderARevokedNameKeepsTheArchiveOpen, which failed without the fix.

**Cost.** None.
