// Package invite reads and writes the link that leads to a broadcast:
//
//	umbra://KEY@ORIGIN[,ORIGIN...][/entry/PEER[,PEER...]][/keepers/KEEPER[,KEEPER...]]
//
// KEY is the origin's public key, which alone names the broadcast. The
// addresses are only hints: whatever answers there must show a valid signature. A link
// holds no character that a shell treats specially, so it needs no quotes.
package invite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"umbra/internal/net/wire"
)

const (
	scheme        = "umbra://"
	entriesMarker = "/entry/"
	keepersMarker = "/keepers/"
	version       = 1
	checksumBytes = 2

	// UsualPort is the UDP port that origins and relays try first, so that firewall rules and links can name it.
	UsualPort = wire.UsualPort

	// MaxOrigins, MaxEntries and MaxKeepers bound the addresses in one link.
	MaxOrigins = 8
	MaxEntries = 32
	MaxKeepers = 64
	maxText    = 32 << 10
)

var errNotALink = errors.New("not an umbra link: a link starts with " + scheme)

var keyText = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Link names a broadcast and says where to find it.
type Link struct {
	Key     ed25519.PublicKey
	Origins []Address // may be empty in an archive link
	Entries []Address // peers that answer joiners in the origin's place
	Keepers []Address // any one is enough to reach the archive
}

// ID is the key as it stands in the link. It is safe as a file name.
func (l Link) ID() string {
	body := append([]byte{version}, l.Key...)
	return keyText.EncodeToString(append(body, checksum(body)...))
}

// String gives the link's one canonical form.
func (l Link) String() string {
	text := scheme + l.ID() + "@" + joinAddresses(l.Origins)
	if len(l.Entries) > 0 {
		text += entriesMarker + joinAddresses(l.Entries)
	}
	if len(l.Keepers) > 0 {
		text += keepersMarker + joinAddresses(l.Keepers)
	}
	return text
}

// CheckKeepers fails for a link that works only while the origin is running.
func (l Link) CheckKeepers() error {
	if len(l.Keepers) == 0 {
		return errors.New("no keeper is known yet, so there is no link that works with the origin gone")
	}
	return nil
}

// Parse reads a link, whatever its case, and ignores the spaces, line breaks,
// punctuation and words around it that it picks up on its way through mail and chat.
// An edition's link gives that of its archive.
func Parse(text string) (Link, error) {
	if len(text) > maxText {
		return Link{}, fmt.Errorf("the link is over %d bytes long", maxText)
	}
	text, _, _ = CutEdition(text)
	return parsePasted(text)
}

// parseBare reads what follows a link's scheme, in lower case and with nothing around it.
func parseBare(text string) (Link, error) {
	id, rest, _ := strings.Cut(text, "@")
	origins, keepers, _ := strings.Cut(rest, keepersMarker)
	origins, entries, _ := strings.Cut(origins, entriesMarker)

	var link Link
	var err error
	if link.Key, err = parseKey(id); err != nil {
		return Link{}, err
	}
	if link.Origins, err = parseAddresses(origins, MaxOrigins); err != nil {
		return Link{}, fmt.Errorf("the link's origin: %w", err)
	}
	if link.Entries, err = parseAddresses(entries, MaxEntries); err != nil {
		return Link{}, fmt.Errorf("the link's entry peers: %w", err)
	}
	if link.Keepers, err = parseAddresses(keepers, MaxKeepers); err != nil {
		return Link{}, fmt.Errorf("the link's keepers: %w", err)
	}
	if len(link.Origins)+len(link.Keepers) == 0 {
		return Link{}, errors.New("the link is cut short: no address follows its key")
	}
	return link, nil
}

func parseKey(id string) (ed25519.PublicKey, error) {
	const bodyBytes = 1 + ed25519.PublicKeySize
	raw, err := keyText.DecodeString(id)
	if err != nil || len(raw) != bodyBytes+checksumBytes || string(raw[bodyBytes:]) != string(checksum(raw[:bodyBytes])) {
		return nil, errors.New("the link's key is mistyped or cut short: copy the whole link again")
	}
	if raw[0] != version {
		return nil, fmt.Errorf("the link has format %d and this umbra reads format %d: get a newer umbra", raw[0], version)
	}
	return ed25519.PublicKey(raw[1:bodyBytes:bodyBytes]), nil
}

func checksum(body []byte) []byte {
	sum := sha256.Sum256(body)
	return sum[:checksumBytes]
}

func parseAddresses(list string, limit int) ([]Address, error) {
	list = strings.TrimSuffix(list, "/")
	if list == "" {
		return nil, nil
	}
	fields := strings.Split(list, ",")
	if len(fields) > limit {
		return nil, fmt.Errorf("%d addresses, and the limit is %d", len(fields), limit)
	}
	addresses := make([]Address, len(fields))
	for i, field := range fields {
		var err error
		if addresses[i], err = ParseAddress(field); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

func joinAddresses(addresses []Address) string {
	fields := make([]string, len(addresses))
	for i, a := range addresses {
		fields[i] = a.String()
	}
	return strings.Join(fields, ",")
}
