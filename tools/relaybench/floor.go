//go:build linux

package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"runtime"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// measureFloor seals full slices for each child and sends them as trains, with no tree, no lane and no reports.
func measureFloor(ctx context.Context) {
	type target struct {
		path socket.Path
		key  cipher.AEAD
	}
	targets := make([]target, *children)
	for i := range targets {
		s, err := socket.Listen("127.0.0.1:0")
		check(err)
		go s.Serve(func([]socket.Datagram) {})
		block, err := aes.NewCipher(fmt.Appendf(nil, "%32d", i))
		check(err)
		key, err := cipher.NewGCMWithTagSize(block, wire.TagSize)
		check(err)
		targets[i] = target{socket.Path{Remote: s.Addr()}, key}
	}
	out, err := socket.Listen("127.0.0.1:0")
	check(err)
	fragments := tuning.Default.SliceFragments
	body, nonce := make([]byte, wire.WideDatagram-wire.HeaderSize-wire.TagSize), make([]byte, 12)

	runtime.LockOSThread()
	const self = "/proc/thread-self"
	began, before := time.Now(), processorTime(self)
	for at := time.Duration(0); at < *length && wait.For(ctx, time.Until(began.Add(at))); at += streamRate.Time(fragments * wire.WideFragmentSize) {
		for _, t := range targets {
			for range fragments {
				room := out.Queue(t.path, wire.WideDatagram)
				t.key.Seal(room[:wire.HeaderSize], nonce, body, room[:wire.HeaderSize])
			}
		}
		out.Flush()
	}
	reportCost(processorTime(self)-before, time.Since(began), *children)
}
