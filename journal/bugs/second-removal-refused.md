# Removing a telescope on both consoles gave an error

**Found by** the control of an outside test of two origins.

**How it showed.** The operator removed a telescope at one origin and then at the other, as the third release required. The second console answered 400, "there is no telescope called", which reads like a mistyped name.

**Cause.** The origins now share their decisions, so the telescope had already gone, and a removed name counted as unknown.

**Fix.** A name that was ever decided can be removed again. Only one that neither origin has known is refused.

**Test.** TestEachOriginKeepsWhatWasDecidedWhileItWasAway removes one twice, and mistypes another.

**Cost.** None.
