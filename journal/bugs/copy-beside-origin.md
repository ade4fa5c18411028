# A keeper on the origin's computer counted as one of three hosts

**Found by** an outside test of the operator's tools. If it was seen at another address than the link's, a third keeper retired on its proof, and the file was then lost with the origin and two others.

**Cause.** Only the origin knew its own computer.

**Fix.** Checkpoints name the origin's computer, so keepers know it with the origin off too. A keeper on that computer confirms and proves no copy to anybody. It still stores and serves.

**Test.** TestAKeeperOnTheOriginsComputerIsNoneOfTheThree.

**Cost.** Nine bytes in each checkpoint.

Having such a keeper claim nothing was rejected, since its copy may be the last. Having it take nothing failed an existing test, and gained no safety.
