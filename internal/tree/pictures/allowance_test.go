package pictures

import (
	"net/netip"
	"testing"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/consent"
	"umbra/internal/tuning"
)

// phone is a home whose viewer follows the rules of consent.
type phone struct {
	*home
	page   consent.Page
	device consent.Device
	probes int
	// losesQuestions stands for an origin that is too busy to answer.
	losesQuestions bool
}

type phoneLine struct {
	eye
	phone *phone
}

func (l phoneLine) Send(p *wire.Packet) {
	if _, probe := p.Msg.(*wire.Probe); probe {
		l.phone.probes++
	}
	if _, question := p.Msg.(*wire.Ask); !question || !l.phone.losesQuestions {
		l.eye.Send(p)
	}
}

func newPhone(t *testing.T, device consent.Device) *phone {
	p := &phone{home: newHome(t, fastLine), device: device}
	cfg := p.viewer.cfg
	cfg.Leaf, cfg.Phone, p.device.Phone = false, true, true
	p.viewer = NewViewer(p.now, cfg, phoneLine{eye{p.below, p.home, chunk.Full}, p})
	return p
}

func (p *phone) follow() tree.Relaying {
	p.viewer.FollowConsent(p.now, &p.page, consent.Facts{Device: p.device})
	return p.viewer.relaying
}

// agreeingPhone tells nothing of its connection, and relays because its user has said yes.
func agreeingPhone(t *testing.T) *phone {
	p := newPhone(t, consent.Device{})
	p.run(3)
	if p.page.Answer(true); p.follow() != tree.Relays {
		t.Fatal("it does not relay")
	}
	return p
}

func TestAPhoneThatMayNoLongerRelayBreaksOffItsMeasurement(t *testing.T) {
	for name, stop := range map[string]func(*phone){
		"mobile data": func(p *phone) { p.device.Connection = consent.Mobile },
		"a no":        func(p *phone) { p.page.Answer(false) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, consent.Device{Connection: consent.WiFi, Battery: consent.BatteryFine})
			for p.follow(); p.probes == 0; p.run(0.002) {
				if p.passed.Seconds() > 10 {
					t.Fatal("it never measures")
				}
			}
			stop(p)
			p.follow()
			p.probes = 0
			if p.run(10); p.probes > 0 {
				t.Errorf("it sent %d more probes", p.probes)
			}
		})
	}
}

// move gives the phone another public address. It runs until the phone next acts on that, and returns how.
func (p *phone) move() tree.Relaying {
	before := p.follow()
	p.below.addr = netip.MustParseAddrPort("198.51.100.9:7000")
	p.muted = true // its connections are dead
	p.run(tuning.ConnTimeout.Seconds() + 1)
	p.muted = false
	for until := p.passed.Seconds() + 10; p.follow() == before && p.passed.Seconds() < until; {
		p.run(0.01)
	}
	return p.follow()
}

func TestAPhoneThatIsHandingOverStopsAtOnceOnAnotherNetwork(t *testing.T) {
	p := agreeingPhone(t)
	if p.page.Answer(false); p.follow() != tree.HandsOver {
		t.Fatal("a no gives its children no time to move")
	}
	if p.move() != tree.Stopped {
		t.Error("it would go on feeding its children")
	}
}

func TestAPhoneNeedsNoAnswerFromTheOriginToStopOnAnotherNetwork(t *testing.T) {
	p := agreeingPhone(t)
	p.losesQuestions = true
	if p.move() != tree.Stopped {
		t.Error("it goes on relaying, though its parent has seen it at another address")
	}
}

// Starting keeps a page busy just while it looks for a place. Below a phone, it would have no slots for good.
func TestAComputerThatIsBusyAsItStartsStaysAwayFromPhones(t *testing.T) {
	h := newHome(t, fastLine)
	var features wire.Features
	cfg := h.viewer.cfg
	cfg.Leaf = false
	h.viewer = NewViewer(h.now, cfg, featureLog{eye{h.below, h, chunk.Full}, &features})
	h.viewer.LimitCopies(0)
	if h.run(5); !features.Has(wire.Branch) || h.viewer.Status(h.now).Upload == 0 {
		t.Errorf("with an upload of %v, its features are %b", h.viewer.Status(h.now).Upload, features)
	}
	if h.run(10); features.Has(wire.Branch) {
		t.Error("it still stays away from them, though its processor is too slow to relay")
	}
}

// featureLog is a viewer's line that notes what the viewer last said of itself.
type featureLog struct {
	eye
	last *wire.Features
}

func (l featureLog) Send(p *wire.Packet) {
	if m, ok := p.Msg.(*wire.Report); ok && m.Summary != nil && p.Picture == chunk.Full {
		*l.last = m.Summary.Self.Features
	}
	l.eye.Send(p)
}
