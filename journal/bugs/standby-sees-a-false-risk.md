# The origin that stands by could see a risk in a healthy show

**Found by** a developer, when TestTheOriginThatStandsBySeesNoRiskInAHealthyShow failed once in six runs on a loaded machine.
That run's log was not kept, so the causes below come from the code and from runs on two overloaded cores.

**Causes.** A new entry appeared in the catalogue a moment before its holders were counted. A survey in that moment found a shelf
with no holders, and its figure stood until the next survey, which comes later on a busy machine. This was found by reading.
Also, the test dated its chunks in 2001. The holders of so old an entry count only if gossip has worked in the last three ticks,
which is 450 ms in tests. Overloaded runs took that path often. A live show's chunks carry the present time, and do not take it.

**Fix.** The holders are counted once the entry is durable and before any reader sees it. The test dates its chunks as a live show does,
and keeps its limits. Neither change costs anything.

**Test.** TestANewEntryIsNotedBeforeItsShelfIsListed holds the order.

**What remains.** With 14 copies of the test on two busy cores, keepers fall silent for long enough to count as absent, and the risk is then rightly reported.
