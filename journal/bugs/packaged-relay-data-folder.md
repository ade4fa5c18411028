# The manual allowed `data` in the packaged relay's settings, where it cannot work

**Found by** reading the package beside the manual.

**Cause.** The service's user can write only to its own folder, and the manual allowed any flag in `relay.conf`.

**Fix.** The manual names the exception, and says where to mount a second disk. The unit cannot open a path that only `relay.conf` names, and opening every path would give up the service's confinement.

**Test.** None, since no program has changed.

**Cost.** None.
