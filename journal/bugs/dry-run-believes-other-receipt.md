# `add --dry-run` believed the rehearsal's receipt

**Found by** an outside test of the operator's tools.

**How it showed.** Beside a new station file, the dry run called files unchanged that this archive lacked. Once the receipt was deleted, `add` published them.

**Cause.** Only the real run checked whose receipt it was.

**Fix.** Both read it through one function.

**Test.** TestADryRunRefusesAnotherBroadcastsReceipt

**Cost.** None.
