# A held origin took a replaced pass, and its --reopen undid an end

**Found by** an outside test of restoring. A stranger's server with a leaked pass was listed as the operator's own. A snapshot with a standing `--reopen` reopened an ended show, if its keepers were off for over a minute.

**Cause.** The servers' door never asked the hold. `settleReopen` waited for it only on a known copy.

**Fix.** Both ask [the gate](../one-gate-for-secrets.md). While it is shut, the pass counts only for servers that the list already has as the operator's. Refusing it for those too would turn them into volunteers at each restart, and drop them from `servers.json`.

**Tests.** TestThePassMakesNoServerTheOperatorsWhileTheSecretsAreHeld and TestASnapshotsUsualReopenFlagWaitsForKeepersThatAreOff.

**Cost.** A new server is listed as a volunteer's until the hold ends.
