package consent

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
)

const start = unit.Instant(time.Hour)

var (
	home, street = netip.MustParseAddr("203.0.113.7"), netip.MustParseAddr("198.51.100.9")
	android      = Device{Phone: true, Connection: WiFi, Battery: BatteryFine}
	iPhone       = Device{Phone: true}
)

func expect(t *testing.T, when string, got, want Verdict) {
	t.Helper()
	if got != want {
		t.Errorf("%s: %+v, want %+v", when, got, want)
	}
}

func TestWhoRelaysOnAFirstVisit(t *testing.T) {
	for name, c := range map[string]struct {
		facts Facts
		want  Verdict
	}{
		"computer":                {Facts{}, Verdict{}},
		"hidden, drained laptop":  {Facts{Device: Device{Hidden: true, Battery: BatteryLow}, SwitchedOff: true}, Verdict{}},
		"computer on mobile data": {Facts{Device: Device{Connection: Mobile}}, Verdict{Why: MobileData}},
		"computer saving data":    {Facts{Device: Device{SavesData: true}}, Verdict{Why: SavingData}},
		"phone on Wi-Fi":          {Facts{Device: android}, Verdict{}},
		"switched off":            {Facts{Device: android, SwitchedOff: true}, Verdict{Why: SwitchedOff}},
		"switched off, untold":    {Facts{Device: iPhone, SwitchedOff: true}, Verdict{Why: SwitchedOff}},
		"phone on mobile data":    {Facts{Device: Device{Phone: true, Connection: Mobile, Battery: BatteryFine}}, Verdict{Why: MobileData}},
		"phone saving data":       {Facts{Device: Device{Phone: true, Connection: WiFi, Battery: BatteryFine, SavesData: true}}, Verdict{Why: SavingData}},
		"low battery":             {Facts{Device: Device{Phone: true, Connection: WiFi, Battery: BatteryAt(0.2, false)}}, Verdict{Why: LowBattery}},
		"low, but charging":       {Facts{Device: Device{Phone: true, Connection: WiFi, Battery: BatteryAt(0.05, true)}}, Verdict{}},
		"hidden phone":            {Facts{Device: Device{Phone: true, Connection: WiFi, Battery: BatteryFine, Hidden: true}}, Verdict{Why: Hidden}},
		"battery untold":          {Facts{Device: Device{Phone: true, Connection: WiFi}}, Verdict{Why: NeedsAnswer, Asks: true}},
		"nothing told":            {Facts{Device: iPhone}, Verdict{Why: NeedsAnswer, Asks: true}},
		"nothing told, hidden":    {Facts{Device: Device{Phone: true, Hidden: true}}, Verdict{Why: NeedsAnswer}},
	} {
		c.facts.Address, c.facts.RoomShort = home, true
		expect(t, name, new(Page).Judge(start, c.facts), c.want)
	}
}

func TestItAsksOnceAndOnlyWhileRoomIsShort(t *testing.T) {
	var p Page
	ample, short := Facts{Device: iPhone, Address: home}, Facts{Device: iPhone, Address: home, RoomShort: true}
	expect(t, "ample room", p.Judge(start, ample), Verdict{Why: NeedsAnswer})
	expect(t, "short room", p.Judge(start, short), Verdict{Why: NeedsAnswer, Asks: true})
	expect(t, "a moment later", p.Judge(start.Add(time.Second), ample), Verdict{Why: NeedsAnswer, Asks: true})
	later := start.Add(questionStays)
	expect(t, "ample again", p.Judge(later, ample), Verdict{Why: NeedsAnswer})
	p.Answer(false)
	short.Address = street
	expect(t, "after a no and a reload elsewhere", (&Page{Memory: p.Memory}).Judge(later, short), Verdict{Why: Refused})
}

func TestAYesHoldsOnlyWhereItWasGiven(t *testing.T) {
	var p Page
	at := func(address netip.Addr) Verdict {
		return p.Judge(start, Facts{Device: iPhone, Address: address, RoomShort: true})
	}
	p.Answer(true)
	expect(t, "at home", at(home), Verdict{})
	p = Page{Memory: p.Memory}
	expect(t, "reloaded, with no address yet", at(netip.Addr{}), Verdict{Why: NeedsAnswer})
	expect(t, "reloaded at home", at(home), Verdict{})
	expect(t, "in the street", at(street), Verdict{Why: NeedsAnswer, Asks: true})
	p.Answer(true)
	expect(t, "by IPv6", at(netip.MustParseAddr("2001:db8:1:2::5")), Verdict{})
	expect(t, "with a new temporary address", at(netip.MustParseAddr("2001:db8:1:2::6")), Verdict{})
	expect(t, "on another IPv6 network", at(netip.MustParseAddr("2001:db8:1:3::6")), Verdict{Why: NeedsAnswer, Asks: true})

	p = Page{}
	p.Answer(true)
	p.Judge(start, Facts{Device: android, Address: home})
	expect(t, "Wi-Fi has gone, and the address is stale", at(home), Verdict{Why: NeedsAnswer, Asks: true})
}

func TestAYesLapsesIfThePageCannotTellWhereItWasGiven(t *testing.T) {
	for unconnected, want := range map[time.Duration]Verdict{3 * time.Second: {}, time.Minute: {Why: NeedsAnswer}} {
		var p Page
		p.Answer(true)
		p.Judge(start, Facts{Device: iPhone})
		expect(t, unconnected.String()+" with no address", p.Judge(start.Add(unconnected), Facts{Device: iPhone, Address: street}), want)
	}
}

func TestItAsksAgainAfterItsAllowance(t *testing.T) {
	var p Page
	facts := Facts{Device: android, Address: home}
	p.Count(Allowance - 1)
	expect(t, "just under", p.Judge(start, facts), Verdict{})
	p.Count(1)
	p = Page{Memory: p.Memory}
	expect(t, "used up, and reloaded", p.Judge(start, facts), Verdict{Why: UsedUp})
	facts.RoomShort = true
	expect(t, "room is short", p.Judge(start, facts), Verdict{Why: UsedUp, Asks: true})
	p.Answer(true)
	p.Count(Allowance - 1)
	expect(t, "after a yes", p.Judge(start, facts), Verdict{})

	computer := Page{Memory: Memory{Relayed: 10 * Allowance}}
	expect(t, "a computer", computer.Judge(start, Facts{}), Verdict{})
}

// Whatever happens in whatever order, a phone relays only if its browser says Wi-Fi, or its user said yes at this address.
func TestMobileDataIsNeverUsedWithoutConsent(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var p Page
	var agreedAt netip.Addr
	f, relayed := Facts{Device: iPhone, Address: home}, 0
	for range 20000 {
		switch r.IntN(6) {
		case 0:
			f.Address = []netip.Addr{home, street}[r.IntN(2)]
		case 1:
			f.Connection, f.Battery = Connection(r.IntN(3)), Battery(r.IntN(3))
		case 2:
			f.Hidden, f.RoomShort = r.IntN(4) == 0, r.IntN(2) == 0
		case 3:
			p = Page{Memory: p.Memory}
		case 4:
			p.Answer(true)
			agreedAt = f.Address
		case 5:
			p.Answer(false)
			agreedAt = netip.Addr{}
		}
		if p.Judge(start, f).Relays() {
			relayed++
			if f.Connection == Mobile || f.Connection == Untold && agreedAt != f.Address {
				t.Fatalf("it relays with %+v, after a yes at %v", f, agreedAt)
			}
		}
	}
	if relayed == 0 {
		t.Error("it never relayed")
	}
}
