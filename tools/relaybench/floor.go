//go:build linux

package main

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"net/netip"
	"runtime"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// measureFloor seals full slices for each child and sends them as trains, with no tree, no lane and no reports.
// What goes to a browser is sealed a second time, as RTP is.
func measureFloor(ctx context.Context) {
	const rtpHeader, rtpTag = 12, 16
	type target struct {
		path      socket.Path
		lane, rtp cipher.AEAD
	}
	newKey := func(i, tagSize int) cipher.AEAD {
		block, err := aes.NewCipher(fmt.Appendf(nil, "%14d%2d", i, tagSize))
		check(err)
		key, err := cipher.NewGCMWithTagSize(block, tagSize)
		check(err)
		return key
	}
	targets, hosts := make([]target, *children), newHosts(true)
	for i := range targets {
		host := hosts.next()
		targets[i] = target{socket.Path{Remote: netip.AddrPortFrom(host, hosts.socketOf(host).Addr().Port())}, newKey(i, wire.TagSize), newKey(i, rtpTag)}
	}
	out, err := socket.Listen("127.0.0.1:0")
	check(err)
	size, fragment, before, after := wire.WideDatagram, wire.WideFragmentSize, 0, 0
	if modes[*by] != 0 {
		size, fragment, before, after = wire.MaxDatagram, wire.FragmentSize, rtpHeader, rtpTag
	}
	fragments := (tuning.Default.SliceFragments*wire.WideFragmentSize + fragment - 1) / fragment
	body, nonce := make([]byte, size-wire.HeaderSize-wire.TagSize), make([]byte, 12)

	runtime.LockOSThread()
	const self = "/proc/thread-self"
	began, used := time.Now(), processorTime(self)
	for at := time.Duration(0); at < *length && wait.For(ctx, time.Until(began.Add(at))); at += streamRate.Time(fragments * fragment) {
		for _, t := range targets {
			for range fragments {
				packet := out.Queue(t.path, before+size+after)
				header := packet[before:][:wire.HeaderSize]
				sealed := t.lane.Seal(header, nonce, body, header)
				if before > 0 {
					t.rtp.Seal(packet[:before], nonce, sealed, packet[:before])
				}
			}
		}
		out.Flush()
	}
	reportCost(processorTime(self)-used, time.Since(began), *children)
}
