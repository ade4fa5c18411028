# `service install` put the pass where every user could read it

**Found by** a tester who read the operator's tools.

**How it showed.** `--pass` stood in the unit, and so in the list of processes. Purging the Debian package also left `relay.conf`, which has the pass.

**Cause.** The service was given each flag as it came.

**Fix.** The pass goes into a private file in the data folder, which the unit names with `--config`. A purge deletes `relay.conf`.

**Tests.** The script `service.txtar` in `cmd/umbra/testdata/script`, and TestOnlyAPurgeRemovesTheFileWithThePass. No real service was installed.

A tester found that such a service exited while its drive was away. It now waits, as TestAServiceWithAPassWaitsForItsDrive shows.

**Cost.** One more file in the data folder.
