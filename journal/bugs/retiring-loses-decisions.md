# Retiring keepers took withdrawals and revocations with them

**Found by** a review of earlier fixes, by reading.

**How it showed.** Three keepers had a revocation, the origin was off, and the other keepers slept. All three retired at once, with success.

**Cause.** Only shelves were handed over, each with one entry. A decision has no shelf.

**Fix.** An empty retiring keeper sends the end of every log to three other hosts, or to all that its roster knows if they are fewer. From then on it tells senders of entries not to count on it, so two that retire together never rely on each other.

**Test.** TestKeepersRetireOnlyOnceOthersHaveTheOperatorsDecisions

**Cost.** A keeper that holds no shelf must now reach other keepers before it has retired.
