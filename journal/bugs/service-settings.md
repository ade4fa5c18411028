# A service was installed with settings that cannot work

**Found by** an outside reading of the commands.

**How it showed.** `service install` took `--keep 0`, a `--listen` that is no address, and an origin's folder, whose `secrets.json` it gave to another owner.

**Cause.** Those are checked only when a keeper starts.

**Fix.** They are checked before anything is made.

**Test.** `cmd/umbra/testdata/script/service.txtar`

**Cost.** None.
