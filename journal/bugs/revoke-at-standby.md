# A revocation at the origin that stood by did not hold

An outside test of the operator's tools found it. `revoke` on the backup's computer exited with 0, and the station went on adding for some seconds.
With under three keepers up, the command said that the origin now refused the station, and the station could add for good.

The record went only to keepers. The origin that acted had it when gossip brought it, and nobody ever read the one that stood by.

The record now goes [to the other origin](../origins-keep-in-touch.md) too. At the one that stands by, the command fails unless the other has taken it.
The one that acts does not wait for one that is out of touch, because that one reads the keepers before it takes over.

TestARevocationAtTheOriginThatStandsByHoldsAtTheOther and TestARevocationFailsIfTheOriginThatActsCannotBeTold show it.
`revoke` now takes up to 4 s longer just after the other origin has died.
