# An origin that could not look up its own name archived nothing

**Found by** an outside test of the core.

**How it showed.** The link's name resolved everywhere but on the origin's computer. Every chunk waited, and each keeper was told to forward its port.

**Cause.** The addresses that the archive may call were judged by the link's resolved ones. With none, even public ones were refused.

**Fix.** Public addresses are always allowed, as they are in the tree.

**Test.** TestPublicKeepersCountWhileTheLinksNameDoesNotResolve.

**Cost.** Such an origin does not know its public address, so it cannot tell that a keeper on another computer shares its line.
