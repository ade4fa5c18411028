package rpc

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"umbra/internal/net/identity"
)

// version is that of the calls and their messages. A handshake agrees on the highest version that both ends
// have heard of. If that is an earlier one, the later end takes no call and makes none, and says why.
const version = 6

var (
	// ErrUpgrade is a peer's answer that this program is older than it.
	ErrUpgrade = fmt.Errorf("%w: this umbra is older than the broadcast's: upgrade it, and run the same command again", ErrRefused)
	// ErrOutdated says that the peer is the older one.
	ErrOutdated = errors.New("it runs an earlier umbra, which must be upgraded")
)

// protocols are the names for TLS of this version and all earlier ones, the latest first.
func protocols(broadcast identity.Key) (names []string) {
	for v := range version {
		names = append(names, fmt.Sprintf("umbra-archive/%d/%s", v+1, hex.EncodeToString(broadcast[:8])))
	}
	slices.Reverse(names)
	return names
}

// outdated reports whether the other end of a connection speaks only an earlier version.
func outdated(conn Conn) bool {
	c, real := conn.(*quicConn)
	return real && c.outdated
}

// noteOutdated is called for a keeper that speaks only an earlier version.
func (e *Endpoint) noteOutdated(keeper Contact) {
	if e.Outdated != nil {
		e.Outdated(keeper)
	}
}

// refuseOutdated answers a call of an earlier version. Every version has the same frames, and a keeper's gossip has one number.
func (e *Endpoint) refuseOutdated(s Stream, from Contact) error {
	if id, _, err := readHead(e.Env, s, strideTimeout); err == nil && id == Gossip.id {
		e.noteOutdated(from)
	}
	return ErrUpgrade
}
