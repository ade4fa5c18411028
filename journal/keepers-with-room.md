# Keepers with room never stand still

**The problem.** Outside tests found seven ways in which repair, retiring or `add` stopped for good beside keepers with room. Each fix had a test of its one case, and nothing searched for the next.

**The model.** TestKeepersWithRoomNeverStandStill runs the real registrar, keepers and `add` over real QUIC, on a fake clock, with disks and a network in memory.
A seed picks five rounds. In each, a file is added, and up to four things happen: a keeper joins, retires, is lost or changes its pledge, or a station abandons an upload.
Half of the keepers are steady, so halves are made. Three that stay always lend enough for all listed files, but not for abandoned uploads beside them.

Within ten minutes of each round, every retirement must be over, every keeper must be within its pledge, and every file must be whole on three keepers.

**The result.** All of 100 seeds passed. Each takes about 8 s, so CI plays two. `go test ./internal/archive -run NeverStandStill -standstill-seeds 100` plays them all.

**What it leaves out.** The seed fixes the schedule, but not the keys or the order of goroutines. There are no chunks, restarts or failing disks.
It demands nothing where the files would fit only if they were spread well over small keepers.
