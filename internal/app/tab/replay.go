//go:build js

package main

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"syscall/js"

	"umbra/internal/archive/archived"
	"umbra/internal/net/wire"
)

// replayer checks the chunks that the page fetches from keepers, and gives back their video.
type replayer struct {
	broadcast ed25519.PublicKey
	anchors   []netip.AddrPort // the addresses that the page names
	output    output
	last      uint64 // the last chunk since the decoder started
}

// obey carries out a message from the page. It answers each chunk with "checked", after any segment.
func (r *replayer) obey(message js.Value) {
	switch message.Get("kind").String() {
	case "restart":
		r.last = 0
		r.output.restart()
	case "archived":
		seq := uint64(message.Get("seq").Float())
		data, signed, err := archived.Open(r.broadcast, seq, bytesOf(message.Get("bytes")))
		genuine := err == nil && seq > r.last
		if genuine {
			r.last = seq
			r.output.show(seq, signed, data)
		}
		post("checked", object{"genuine": genuine}, nil)
	case "keepers": // a public broadcast must not make a browser send into its own network
		allowed := []any{}
		for _, addr := range addresses(message.Get("addresses")) {
			if slices.ContainsFunc(r.anchors, func(anchor netip.AddrPort) bool { return wire.ScopeOf(anchor.Addr()).Allows(addr) }) {
				allowed = append(allowed, addr.String())
			}
		}
		post("checked", object{"allowed": allowed}, nil)
	}
}
