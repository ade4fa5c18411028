# A relay could keep the bulletin from the viewers below it

**Found by** a review of the threat model.

**How it showed.** Below a parent that passed on the stream and no bulletin, a viewer played for two minutes and knew no keeper. Repeating an old bulletin did the same.

**Cause.** Heartbeats were a playing viewer's only source of the keepers' addresses, and nothing noticed that they had none.

**Fix.** A viewer counts the time for which its stream flows while its newest signed bulletin is over 10 s old on the origin's clock. After 10 s of that, 2 s more for each level of the tree,
and its share of the crowd's delay, it asks the origin for the bulletin alone. Its children then get that from it, so it is usually only the highest viewer that asks.

| Option | Verdict |
| --- | --- |
| Leave the parent | Nobody can tell which ancestor is at fault, so a whole branch would move, and might lose seconds for the sake of an address. |
| Put the keepers beside the signed time | That is asked for only every 40 minutes, and each joiner would cost the origin more. |
| **Ask the origin** | Chosen. It does not disturb the tree. |

**Test.** TestAParentCannotWithholdTheKeepersAddresses, which also checks that a viewer below an honest parent asks nothing.

**Cost.** One small answer every 20 s or so for each child of such a relay. Their news is that much late.
