// Package fleet shows the operator the servers that a broadcast depends on.
//
// Each relay sends every origin a signed check-in once a second. That is a datagram of its own, outside the tree, so a check-in
// changes nothing but the console's list, its warnings and the event's report. journal/fleet.md has the design.
package fleet

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"

	"umbra/internal/archive/replays"
	"umbra/internal/base/codec"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
)

// The two datagrams are:
//
//	check-in: service(1) kind(1) run(8) cookie(16) key(32) figures signature(64) proof of the pass(16)
//	answer:   service(1) kind(1) run(8) cookie(16)
//
// The cookie comes from the origin's last answer, and shows that the server is at the address which it sends from.
const (
	kindCheckIn, kindAnswer = 1, 2

	runBytes, macBytes = 8, 16
	headBytes          = 2 + runBytes + macBytes
	leastCheckIn       = headBytes + ed25519.PublicKeySize + sign.Size + macBytes
	longestCheckIn     = 1000

	domain sign.Domain = "umbra check-in 1"
)

// Run names one process of a server. It is random, so only those who have seen a check-in can answer it.
type Run [runBytes]byte

type mac [macBytes]byte

// A prover makes macs with one secret. It is not safe for concurrent use.
type prover struct{ hash.Hash }

func newProver(secret []byte) prover { return prover{hmac.New(sha256.New, secret)} }

func (h prover) mac(text []byte) mac {
	h.Reset()
	h.Write(text)
	return mac(h.Sum(nil))
}

func (m mac) equal(other mac) bool { return hmac.Equal(m[:], other[:]) }

// Load is a server's work in one picture.
type Load struct {
	Children uint32 `json:"children" cbor:"1,keyasint"`
	// Room is how many more it could take. Both pictures count the same free upload.
	Room uint32 `json:"room" cbor:"2,keyasint"`
}

// Given is what one run of a server has done. Each figure only rises.
type Given struct {
	// The seconds of the show that it has sent in each picture, summed over its children.
	FullS  uint64 `json:"full_s" cbor:"1,keyasint"`
	SmallS uint64 `json:"small_s" cbor:"2,keyasint"`
	Bytes  uint64 `json:"sent_bytes" cbor:"3,keyasint"`
	Most   uint32 `json:"most_children" cbor:"4,keyasint"`
}

// Figures are a server's own word.
type Figures struct {
	Name    string `json:"name" cbor:"1,keyasint"`
	Version string `json:"version" cbor:"2,keyasint"`
	Full    Load   `json:"full" cbor:"3,keyasint"`
	Small   Load   `json:"small" cbor:"4,keyasint"`
	// Fed says that it gets all that the origin sends.
	Fed        bool    `json:"fed" cbor:"5,keyasint"`
	SentMbps   float32 `json:"sent_mbps" cbor:"6,keyasint"`
	UploadMbps float32 `json:"upload_mbps" cbor:"7,keyasint"`
	// BusyCores is the processor time that the program has used in the last second, of the Cores that it may use.
	BusyCores float32 `json:"busy_cores" cbor:"8,keyasint"`
	Cores     uint16  `json:"cores" cbor:"9,keyasint"`
	// OpenUDP says that a stranger's test call has reached it.
	OpenUDP bool  `json:"udp_open" cbor:"10,keyasint"`
	Given   Given `json:"given" cbor:"11,keyasint"`
	// Serves holds the classes of viewer that can reach it.
	Serves wire.ReachClasses `json:"-" cbor:"12,keyasint"`
	// Replay is nil unless the server keeps the archive.
	Replay *replays.Load `json:"replay,omitempty" cbor:"13,keyasint,omitempty"`
}

type checkIn struct {
	key identity.Key
	run Run

	Number  uint64  `cbor:"1,keyasint"` // rises within a run
	Leaving bool    `cbor:"2,keyasint"`
	Figures Figures `cbor:"3,keyasint"`
	HasTCP  bool    `cbor:"4,keyasint"`
}

func head(kind byte, run Run, cookie mac) []byte {
	return slices.Concat([]byte{byte(socket.Fleet), kind}, run[:], cookie[:])
}

// readHead takes a datagram of at least headBytes.
func readHead(datagram []byte) (Run, mac) { return Run(datagram[2:]), mac(datagram[2+runBytes:]) }

func (c checkIn) seal(key ed25519.PrivateKey, broadcast ed25519.PublicKey, cookie mac, pass Pass) []byte {
	body := slices.Concat(head(kindCheckIn, c.run, cookie), key.Public().(ed25519.PublicKey), codec.Encode(c))
	signature := sign.Make(domain, key, broadcast, body)
	body = append(body, signature[:]...)
	var proof mac
	if pass != (Pass{}) {
		proof = newProver(pass[:]).mac(body)
	}
	return append(body, proof[:]...)
}

// proofIn splits a check-in of at least leastCheckIn bytes. The proof is zero if the server has no pass.
func proofIn(datagram []byte) (proved []byte, proof mac) {
	cut := len(datagram) - macBytes
	return datagram[:cut], mac(datagram[cut:])
}

// openCheckIn checks the signature of one of at least leastCheckIn bytes, and makes its figures fit to be shown and added up.
func openCheckIn(datagram []byte, broadcast ed25519.PublicKey) (c checkIn, ok bool) {
	signed, _ := proofIn(datagram)
	cut := len(signed) - sign.Size
	body, key := signed[:cut], identity.Key(signed[headBytes:])
	if !sign.Valid(domain, key[:], broadcast, body, [sign.Size]byte(signed[cut:])) || codec.Decode(body[headBytes+len(key):], &c) != nil {
		return c, false
	}
	c.key = key
	c.run, _ = readHead(datagram)
	c.Figures.bound()
	return c, true
}

func (f *Figures) bound() {
	// Far above any real server's, and far below an overflow of their sums.
	const mostChildren, mostRate, mostGiven = 1 << 20, 1 << 20, 1 << 50
	f.Name, f.Version = cleanName(f.Name), cleanName(f.Version)
	counts := []*uint32{&f.Full.Children, &f.Full.Room, &f.Small.Children, &f.Small.Room, &f.Given.Most}
	rates := []*float32{&f.SentMbps, &f.UploadMbps, &f.BusyCores}
	if r := f.Replay; r != nil {
		if counts = append(counts, &r.Full, &r.Small, &r.Waiting); r.FreeMbps != nil {
			rates = append(rates, r.FreeMbps)
		}
	}
	for _, count := range counts {
		*count = min(*count, mostChildren)
	}
	for _, sum := range []*uint64{&f.Given.FullS, &f.Given.SmallS, &f.Given.Bytes} {
		*sum = min(*sum, mostGiven)
	}
	for _, rate := range rates {
		if !(*rate >= 0 && *rate <= mostRate) { // also if it is not a number
			*rate = 0
		}
	}
}
