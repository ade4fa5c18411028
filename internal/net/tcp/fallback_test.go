package tcp

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// nowhere is a UDP port from which nothing gets out.
type nowhere struct{ datagram.Port }

func (nowhere) Queue(_ datagram.Path, size int) []byte { return make([]byte, size) }
func (n nowhere) NewOutbox() datagram.Outbox           { return n }
func (nowhere) Flush()                                 {}

func TestWhenAViewerInMidShowTriesTCP(t *testing.T) {
	const step, never = 500 * time.Millisecond, time.Minute
	encode := func(m wire.Message) []byte { return (&wire.Packet{Msg: m}).Append(nil) }
	report, welcome, pulse := encode(&wire.Report{}), encode(&wire.Welcome{}), []byte{0x20}
	for name, c := range map[string]struct {
		asksFor  time.Duration
		hears    []byte
		hearsFor time.Duration
		want     time.Duration // to within a second
	}{
		"only its outgoing UDP is blocked":     {never, pulse, 6 * time.Second, 6*time.Second + doubtAfter},
		"and joiners go on asking it":          {never, udpTest, never, doubtAgainAfter},
		"its line is out":                      {never, nil, 0, doubtAgainAfter},
		"it is fed while the origin is off":    {never, pulse, never, never},
		"its questions were answered till now": {never, welcome, 20 * time.Second, 20*time.Second + doubtAgainAfter},
		"one question was lost long ago":       {step, pulse, 20 * time.Second, 20*time.Second + doubtAgainAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &peer{Port: New(nowhere{}, netip.AddrPort{}, true)}
			p.fallback.heardUDP([]datagram.Datagram{{Data: welcome}}, fromOutside)
			var passed time.Duration
			for ; passed < never && !p.Outbox.(*outbox).doubted; passed += step {
				if passed < c.asksFor {
					p.send(netip.AddrPort{}, udpTest)
				}
				if p.send(netip.AddrPort{}, report); passed < c.hearsFor {
					p.fallback.heardUDP([]datagram.Datagram{{Data: c.hears}}, fromOutside)
				}
				time.Sleep(step)
			}
			if passed < c.want || passed > c.want+time.Second {
				t.Errorf("%s: it tried TCP after %v, not %v", name, passed, c.want)
			}
		})
	}
}

func fromOutside(datagram.Datagram) (onLAN bool) { return false }
