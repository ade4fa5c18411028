# The packaged relay could not take port 443

**Found by** an outside test of the package.

**How it showed.** With `listen = :443`, as the manual advises, the relay exited with "permission denied".

**Cause.** The unit gave its user no capabilities.

**Fix.** It has `CAP_NET_BIND_SERVICE`, and no other.

**Other options and wrong turns.** The same reading found that `data` cannot name another disk, and that an empty link's message named systemd's copy of the file. The message now has only the file's name. A dynamic user has no lasting number to give a disk to, so the manual says where to mount it.

**Test.** TestThePackageHasAServiceWithItsPortsAndLimits. No real systemd was at hand.

**Cost.** None.
