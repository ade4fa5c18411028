# After a reboot, `close` said nothing for a minute

**Found by** an outside test of the operator's tools.

**How it showed.** It waited for 60 s, and then asked for `vouch`. So did `publish`.

**Cause.** Both gave the keepers time to end a doubt which, at a single origin, only the operator can end.

**Fix.** They refuse as soon as the keepers have been heard.

**Test.** TestAfterARebootCloseAsksForTheOperatorsWordAtOnce.
