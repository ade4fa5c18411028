//go:build linux

package main

import (
	"context"
	"flag"
	"net/netip"

	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
	"umbra/internal/tree"
)

// This file is a trial of one way to use several cores: several nodes in one process, each with a port and a share of the upload.
var (
	nodes    = flag.Int("nodes", 0, "measure so many nodes in one process, in place of the program")
	runNodes = flag.String("run-nodes", "", "be that process, for this link")
)

// nodeAddress returns that of the i'th node, given the first's.
func nodeAddress(first netip.AddrPort, i int) netip.AddrPort {
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(i%max(*nodes, 1)))
}

func serveNodes(ctx context.Context) {
	link, err := invite.Parse(*runNodes)
	check(err)
	origins, _ := invite.Resolve(ctx, link.Origins)
	entries, _ := invite.Resolve(ctx, link.Entries)
	for i := range *nodes {
		viewer := &tree.ViewerConfig{Config: tree.Config{Origins: origins, Upload: 10_000 * unit.Mbps / unit.Rate(*nodes)}, Keeper: true}
		runPeer(ctx, nodeAddress(entries[0], i).String(), peer.Config{Broadcast: link.Key, Sink: unwatched{}, SmallSink: unwatched{}, Viewer: viewer})
	}
	<-ctx.Done()
}
