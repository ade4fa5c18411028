package socket

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Hosts share 2^writtenBits places by a hash, so that the set cannot grow. A stranger whose place is taken goes unnoticed.
	writtenBits = 16
	// maxStrangers are kept between two calls of TakeStrangers.
	maxStrangers = 16
)

// strangers finds the senders that the socket has never written to. Only their datagrams show that
// a router lets anybody in: many let in every port of an address that was written to.
type strangers struct {
	written [1 << writtenBits / 64]atomic.Uint64

	mu    sync.Mutex
	heard []netip.Addr
}

func (s *strangers) place(addr netip.Addr) (word *atomic.Uint64, bit uint64) {
	const golden = 0x9e3779b97f4a7c15
	ip := addr.As16()
	hash := (binary.BigEndian.Uint64(ip[:8])*golden + binary.BigEndian.Uint64(ip[8:])) * golden >> (64 - writtenBits)
	return &s.written[hash/64], 1 << (hash % 64)
}

// noteWrite must come before the datagram leaves.
func (s *strangers) noteWrite(to netip.Addr) {
	word, bit := s.place(to)
	if word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (s *strangers) noteRead(from netip.Addr) {
	word, bit := s.place(from)
	if word.Load()&bit != 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.heard) < maxStrangers && !slices.Contains(s.heard, from) {
		s.heard = append(s.heard, from)
	}
}

// TakeStrangers returns some addresses that have got a datagram through since the last call, and had never been written to.
func (s *Socket) TakeStrangers() []netip.Addr {
	s.strangers.mu.Lock()
	defer s.strangers.mu.Unlock()
	heard := s.strangers.heard
	s.strangers.heard = nil
	return heard
}

// WroteTo is false only for an address that the socket has never written to.
func (s *Socket) WroteTo(addr netip.Addr) bool {
	word, bit := s.strangers.place(addr)
	return word.Load()&bit != 0
}
