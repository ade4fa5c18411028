package carrier

import (
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"syscall/js"
	"time"

	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// scripts is the Browser that links.js provides.
type scripts struct {
	links js.Value
	room  js.Value // a Uint8Array through which batches leave
	size  int
}

// New returns a carrier over what openLinks in links.js returned. receive is called from the event loop.
func New(links js.Value, receive func([]datagram.Datagram)) *Carrier {
	c := Over(&scripts{links: links}, time.Now, receive)
	on := func(handle func(args []js.Value)) js.Func {
		return js.FuncOf(func(_ js.Value, args []js.Value) any { handle(args); return nil })
	}
	inbox := links.Get("inbox")
	arrived := make([]byte, inbox.Length())
	links.Call("listen", map[string]any{
		"datagrams": on(func(a []js.Value) { c.OnDatagrams(arrived[:js.CopyBytesToGo(arrived[:a[0].Int()], inbox)]) }),
		"open":      on(func(a []js.Value) { c.OnOpen(ID(a[0].Int())) }),
		"closed":    on(func(a []js.Value) { c.OnClosed(ID(a[0].Int()), a[1].String()) }),
		"prepared": on(func(a []js.Value) {
			c.OnPrepared(ID(a[0].Int()), wire.Session{Port: uint16(a[1].Int()), Description: []byte(a[2].String())})
		}),
		"card": on(func(a []js.Value) {
			ipv6, _ := netip.ParseAddrPort(a[3].String()) // zero if there is none
			c.OnCard(ID(a[0].Int()), card.Card{Name: card.NameOf(a[1].String()), Port: uint16(a[2].Int()), IPv6: ipv6, Description: a[4].String()})
		}),
		"probed":    on(func(a []js.Value) { c.OnProbed(a[0].Int()) }),
		"abilities": on(func(a []js.Value) { c.OnAbilities(a[0].Bool(), a[1].Bool(), a[2].Bool()) }),
	})
	return c
}

// text gives an address as the scripts take it, and none as the empty string.
func text(addr netip.AddrPort) string {
	if !addr.IsValid() {
		return ""
	}
	return addr.String()
}

func texts(addrs ...netip.AddrPort) (all []any) {
	for _, addr := range addrs {
		if addr.IsValid() {
			all = append(all, text(addr))
		}
	}
	return all
}

func (s *scripts) start(request map[string]any) ID { return ID(s.links.Call("start", request).Int()) }

func (s *scripts) Dial(to Program, stun netip.AddrPort) ID {
	target := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(to.Target.Name)), to.Target.Rest)
	return s.start(map[string]any{"op": "dial", "address": text(to.Addr), "tcp": to.TCP, "via": text(to.Via), "target": hex.EncodeToString(target), "stun": texts(stun)})
}

func (s *scripts) Offer(stun []netip.AddrPort) ID {
	return s.start(map[string]any{"op": "offer", "stun": texts(stun...)})
}

func (s *scripts) Answer(stun, peer netip.AddrPort, description []byte) ID {
	return s.start(map[string]any{"op": "answer", "stun": texts(stun), "address": text(peer), "description": string(description)})
}

func (s *scripts) Meet(id ID, peer netip.AddrPort, description []byte) {
	s.links.Call("post", map[string]any{"op": "meet", "id": int(id), "address": text(peer), "description": string(description)})
}

func (s *scripts) Prepare(stun netip.AddrPort, offer string) ID {
	return s.start(map[string]any{"op": "prepare", "stun": texts(stun), "description": offer})
}

func (s *scripts) Approach(id ID, to Neighbour) {
	addresses := make([]any, len(to.Addrs))
	for i, addr := range to.Addrs {
		addresses[i] = addr
	}
	s.links.Call("post", map[string]any{"op": "approach", "id": int(id), "addresses": addresses, "token": to.Token, "description": to.Description})
}

func (s *scripts) Probe(stun []netip.AddrPort) {
	s.links.Call("post", map[string]any{"op": "probe", "stun": texts(stun...)})
}

func (s *scripts) StopRTP()    { s.links.Call("post", map[string]any{"op": "stopRTP"}) }
func (s *scripts) Close(id ID) { s.links.Call("close", int(id)) }

func (s *scripts) Send(batch []byte) {
	if len(batch) > s.size {
		s.size = cap(batch)
		s.room = js.Global().Get("Uint8Array").New(s.size)
	}
	s.links.Call("send", s.room, js.CopyBytesToJS(s.room, batch))
}
