package failover

import (
	"crypto/ed25519"
	"net/netip"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
)

// loneBackup is a backup whose datagrams go nowhere. Its source's chunks are letters.
type loneBackup struct {
	*Broadcaster
	standingBy
	now unit.Instant
	// signed has the letters that it has signed. Those for the archive alone are capitals.
	signed string
	chunks []*chunk.Chunk
}

func (*loneBackup) Send(*wire.Packet)  {}
func (*loneBackup) Forget(wire.ConnID) {}

func (b *loneBackup) Play(c *chunk.Chunk) {
	b.signed, b.chunks = b.signed+string(c.Bytes()), append(b.chunks, c)
}

func newLoneBackup() *loneBackup {
	key, b := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &loneBackup{now: 1e18}
	b.Broadcaster = NewBroadcaster(b.now, BroadcasterConfig{
		OriginConfig: tree.OriginConfig{
			Config: tree.Config{
				Origins: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")}, Upload: 20 * unit.Mbps, Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey)),
			},
			Key: key, Rate: unit.Mbps, Began: b.now, Backup: true, Reserve: func(uint64) {},
			Unshown: func(c *chunk.Chunk) { b.signed += strings.ToUpper(string(c.Bytes())) },
		},
		Fingerprint: func(b []byte) uint64 { return uint64(b[0]) },
	}, b)
	return b
}

// feed gives it a chunk each second.
func (b *loneBackup) feed(letters string) {
	for _, letter := range []byte(letters) {
		b.Feed.BeginChunk(b.now, true)
		b.Feed.Write(b.now, []byte{letter})
		b.Feed.EndChunk(b.now)
		for range 10 {
			b.now = b.now.Add(time.Second / 10)
			b.Advance(b.now)
		}
	}
}

// hear tells it that the first origin has signed a letter, at a place, and dated it so long ago.
func (b *loneBackup) hear(letter byte, place uint32, age time.Duration) {
	b.followPartner(b.now, &wire.Beacon{
		Duty: wire.Acting, Run: 7, Time: b.now, Epoch: 1, Seq: chunk.Number(1, place), Began: b.now.Add(-age), Print: uint64(letter),
	}, 0, false)
}

func TestATakeoverSignsNothingFromWhileTheBroadcastWasEnded(t *testing.T) {
	b := newLoneBackup()
	b.feed("a")
	b.hear('a', 101, time.Second)
	b.SetEnded(b.now, true)
	b.feed("bcdefgh")
	b.SetEnded(b.now, false)
	b.feed("i")
	b.takeOver(b.now, HandBack)
	if b.feed("j"); b.signed != "ij" {
		t.Errorf("it signed %q", b.signed)
	}
}
