package membership

import (
	"testing"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

func TestTheEndOfADoubtOutlastsAKeepersCrash(t *testing.T) {
	keeper, _ := startKeeper(t, 1)
	learn := func(serial uint64, unknownAfter int64) {
		point := catalogue.Checkpoint{Run: archived.RunOf(1 << 40), Serial: serial, From: 10, To: 20, UnknownAfter: unknownAfter}
		must(t, keeper.Freshness.learnCheckpoints([]catalogue.SignedCheckpoint{point.Sign(originKey, codec.Encode)}))
	}
	learn(1, 5)
	keeper.Freshness.SaveCheckpoints()
	learn(2, 0)

	saved, err := disk.ReadFile(keeper.FS, checkpointsFile, 1<<20)
	must(t, err)
	restarted, _ := startKeeper(t, 1)
	must(t, restarted.Freshness.loadCheckpoints(saved))
	if doubts := archived.Doubting(restarted.Checkpoints.All()); len(doubts) > 0 {
		t.Errorf("the disk still has %+v", doubts)
	}
}
