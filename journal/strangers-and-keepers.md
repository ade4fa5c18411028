# Two things that keepers cannot yet tell about strangers

Each has a test that is expected to fail. The options below were thought through, and none was built.

**A router that filters only by address** (TestAKeeperThatStrangersCannotReachIsNoneOfTheThree). The test of reach comes from a new port at an address that the keeper has written to.

- A prober could pass the request on to a third peer. But keepers gossip with all the others, so a small archive has no address that is a stranger.
- Another peer could introduce a fetcher to the keeper. That fails when the keeper is the last one up, which is when it matters.

**A hostile keeper's own bytes** (TestAKeeperCannotStoreBytesOfItsOwnOnAnother). Keepers take shelves with no entry from each other, up to an eighth of a pledge. [Deletion](archive-deletion.md) says why.

- Such shelves cannot give way to listed ones, since the entry may exist and be out of reach.
- The origin could sign each request for an ack, and a keeper could show that signature when it hands over. It needs a new stored record, and keepers with older shelves that have no entry could not retire. This is the most promising.
