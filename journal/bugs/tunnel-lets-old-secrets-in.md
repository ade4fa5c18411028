# A restored origin took a leaked stream key through a tunnel

**Found by** an outside test of suspected leaks. This bug is open.

**How it showed.** The origin refused the key from another computer, and took it from a tunnel's end. 12 s were played and archived.

**Cause.** While it holds its secrets, it trusts every connection from its own computer. For the same reason, a local encoder goes on air before the origin has heard of an end.

**Tried and dropped.** Refusing the secrets from everybody until peers or the operator confirm them. That shut the tunnel out, and broke two promises.

- If the first origin died before a new backup had met it, the backup took over and then refused its encoder.
- With backups exempt, five of the 21 fault tests that wipe or roll back a disk still failed, among them TestTheOriginRestarts and TestTheOriginRestartsOutOfReach. They require such an origin to be on air within 5 s, with no operator and no peer in reach.

That origin has the same disk and the same callers as one whose key has leaked, or whose show has ended. The address in an RTMP greeting does not tell them apart, since it is the caller's own word. So a fix must give up the promise that a restored origin goes on by itself.

**Tests.** TestARestoredOriginTakesNoOldSecretThroughATunnel and TestARestoredOriginShowsNothingAfterAnEndThatItsKeepersHave are expected failures.
