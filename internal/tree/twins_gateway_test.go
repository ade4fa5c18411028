package tree_test

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
)

func TestChunksOnTheSideOfASplitWithAGatewayCountAsSeen(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	gateway := w.add(hasIPv4, leafUpload)
	gateway.config.Origins = w.link()
	gateway.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: gateway.config, Keeper: true, Gateway: true}, gateway), w, gateway}
	w.watch(3)
	w.run(15 * time.Second)
	w.isolate(gateway, w.backup.machine)
	w.run(10 * time.Second)
	for second := range 20 {
		if w.run(time.Second); w.backup.node.Feed.SignChunk().Flags&chunk.Unseen != 0 {
			t.Fatalf("%d s into the split, the gateway's chunk is marked as unseen", 11+second)
		}
	}
}
