//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// callers has browsers call the relay for the measured time, and says how many got a lane.
func (c *crowd) callers(ctx context.Context) {
	var calling sync.WaitGroup
	var mu sync.Mutex
	var times []time.Duration
	calls := int(float64(*storm) * length.Seconds())
	end := time.Now().Add(*length)
	inTime := 0
	atRate(ctx, calls, *storm, func() {
		calling.Go(func() {
			began := time.Now()
			if !c.call(ctx) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			times = append(times, time.Since(began))
			if time.Now().Before(end) {
				inTime++
			}
		})
	})
	calling.Wait()
	fmt.Printf("%.0f handshakes a second, in %s; %d of %d callers got no lane\n", float64(inTime)/length.Seconds(), spread(times), calls-len(times), calls)
}

// call makes all the handshakes that a browser needs for a new parent, and reports whether the relay has proved its key.
func (c *crowd) call(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	v, answers := &standIn{relay: c.config.Entries[0]}, make(chan []byte, 1)
	conn, err := c.hosts.dial(ctx, c.hosts.next(), v.relay, func(data []byte) {
		select {
		case answers <- slices.Clone(data):
		default:
		}
	})
	if err != nil {
		return false
	}
	defer conn.Close()
	_, key, err := ed25519.GenerateKey(nil)
	check(err)
	endpoint := transport.NewEndpoint(key, c.link.Key, v)
	endpoint.Send(&wire.Packet{Addr: v.relay, Local: 1, Msg: &wire.Dial{}})
	for endpoint.Counters.Handshakes == 0 && ctx.Err() == nil {
		conn.Send(v.queued[0])
		select {
		case data := <-answers:
			endpoint.Receive(time.Now(), datagram.Datagram{Path: datagram.Path{Remote: v.relay}, Data: data}, func(*wire.Packet) {})
		case <-time.After(tuning.RedialAfter):
		}
	}
	return endpoint.Counters.Handshakes > 0
}
