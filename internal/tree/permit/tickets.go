package permit

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Tickets is the secret with which an origin signs tickets. It comes from the broadcast's key, so a ticket outlasts a restart or a takeover.
type Tickets [32]byte

// NewTickets returns the secret of the origins that have the given key.
func NewTickets(key ed25519.PrivateKey) *Tickets {
	return new(Tickets(sha256.Sum256(append([]byte("umbra ticket 1"), key.Seed()...))))
}

// Sign returns a dated ticket for a statement. To check a ticket, sign the same again.
func (t *Tickets) Sign(issued unit.Instant, statement []byte) wire.Ticket {
	mac := hmac.New(sha256.New, t[:])
	mac.Write(binary.BigEndian.AppendUint64(statement, uint64(issued)))
	return wire.Ticket{Issued: issued, MAC: binary.BigEndian.Uint64(mac.Sum(nil))}
}
