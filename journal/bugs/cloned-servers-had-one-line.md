# Servers from one disk image were listed as one

**Found by** an outside test of the guards.

**How it showed.** Three servers fed viewers. The console listed one, as restarted, and did not warn when another was killed.

**Cause.** The list had one line for each key.

**Fix.** A new process takes its key's line only at the same address, or once that line has gone. Otherwise it gets its own, and the console warns while both run. The report tells such servers apart by name. Making a new key on another machine was not built, since copies may share their machine's ID too.

**Test.** TestServersFromOneDiskImageEachHaveALine, TestClonesAreListedApartAndASlowRestartIsOneFailure

**Cost.** A server that crashes and returns at another address has two lines for up to 7 s.
