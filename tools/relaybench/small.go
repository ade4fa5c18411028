//go:build linux

package main

import (
	"sync"

	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/lab/director"
)

const smallRate = 300 * unit.Kbps

// watchedSource returns the source of the picture that the children watch.
func watchedSource() *director.Source {
	s := show()
	if !*small {
		return director.NewSource(s)
	}
	s.Stream.SmallMbps = smallRate.InMbps()
	return director.NewSmallSource(s)
}

// shrink gives the origin each small chunk as soon as the full one is whole.
func shrink(origin *peer.Peer, full signed) {
	source, index := watchedSource(), 0
	if *small {
		origin.SetSmallRate(smallRate)
	}
	for h := range full {
		if *small {
			origin.AddSmall(h, source.Chunk(index))
		}
		index++
	}
}

// smallVerifier is shared by the children.
var smallVerifier struct {
	sync.Once
	sharedVerifier
}

// newLeaf returns a stand-in's node. One on the small picture is a viewer who saves data, and env takes that picture.
func newLeaf(now unit.Instant, cfg tree.ViewerConfig, env tree.Env) tree.Node {
	if !*small {
		return tree.NewViewer(now, cfg, env)
	}
	smallVerifier.Do(func() { smallVerifier.Verifier, smallVerifier.watched = chunk.Small.Verifier(cfg.Verifier), true })
	v := pictures.NewViewer(now, pictures.ViewerConfig{ViewerConfig: cfg, Small: env, SmallVerifier: &smallVerifier}, unwatched{env})
	v.SaveData(now, true)
	return v
}

// unwatched is the tree.Env of a full picture that nobody watches.
type unwatched struct{ conn.Network }

func (unwatched) State(playout.State) {}
func (unwatched) Gap(_, _ uint64)     {}
func (unwatched) Play(*chunk.Chunk)   {}
