# `add` published settings and scripts with the pass, the stream key or the token

**Found by** an outside test of known leaks.

**How it showed.** A `relay.conf` with lined-up or quoted values went out, and so did scripts with the manual's own commands.

**Cause.** Each pattern matched one spelling.

**Fix.** One expression stands for all the ways in which a name gets its value, and the search ignores case.

**Test.** TestASecretIsFoundWhereverUmbraOrItsManualPutsIt

**Cost.** Another program's key or token of 32 hex digits is kept out too.

**Afterwards.** A tester of the fix found keys in lists of arguments that still went out, and harmless files that were kept out, such as `fitsheader --key INSTRUMENT`. The test now has both kinds.

A second tester found that letting `cache_key` in had also let `EAST_KEY=` out. A leak cannot be undone, and a file that is left out can be added in another form, so any key of 32 hex digits counts again.
