# A small picture that had been switched off kept its last state

**Found by** outside tests of the gateways and the tree, as two leads.

**How it showed.** After a restart with `--small off`, a gateway's small playlist went on answering 200 with its old list. A viewer whose last second was a small one said "behind" through a pause of the source, and after the end.

**Cause.** The gateway judged both playlists by whether the full picture's slices came in time. The viewer took its state from the picture of its last second, whose node had gone.

**Fix.** Each playlist goes by its own picture's slices, and the small one is refused while the broadcast has none. A viewer then takes a pause or an end from the full picture.

**What stays.** Such a viewer needs 6 to 11 s to learn that the small picture has gone, and truly says "behind" meanwhile.

**Tests.** TestASaverHearsOfAPauseAndAnEndOnceThereIsNoSmallPicture, and the test of the master playlist in `internal/play/gateway_variants_test.go`.

**Cost.** None.
