// Package consent has the rules by which a page decides whether to pass the stream on, and when to ask its user.
// The page and the simulator both follow them. It does no I/O and reads no clock.
package consent

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
)

const (
	// Allowance is how many bytes a phone relays before it asks again, since a hotspot on mobile data looks like Wi-Fi.
	Allowance = 2_000_000_000
	// lowCharge is the share of its charge at which a phone warns of its battery.
	lowCharge = 0.2
	// questionStays is how long a question stays after room was last short, so that it does not vanish under a finger.
	questionStays = 15 * time.Second
	// placedWithin is how soon after a yes the page must learn its address. By a later one, the phone may have moved.
	placedWithin = 10 * time.Second
)

// Connection is what a browser says about its network.
type Connection uint8

// Connections.
const (
	Untold Connection = iota // it says nothing, as on an iPhone
	WiFi                     // or a cable
	Mobile
)

// Battery is what a browser says about its battery.
type Battery uint8

// Batteries.
const (
	BatteryUntold Battery = iota
	BatteryFine           // charging, or not low
	BatteryLow
)

// BatteryAt judges a battery that has this share of its charge.
func BatteryAt(charge float64, charging bool) Battery {
	if charging || charge > lowCharge {
		return BatteryFine
	}
	return BatteryLow
}

// Device is what a page knows from its browser.
type Device struct {
	Phone      bool // or a tablet
	Connection Connection
	Battery    Battery
	SavesData  bool
	Hidden     bool
	// Unable says that the browser or its network cannot feed anybody, so that a question would be in vain.
	Unable bool
}

// Facts is all that the rules go by, apart from the user's answers.
type Facts struct {
	Device
	// Address is the public one, as other peers see it. It is zero while that is not known.
	Address netip.Addr
	// RoomShort says that viewers are waiting for the full picture.
	RoomShort bool
	// SwitchedOff says that the operator lets no phone relay.
	SwitchedOff bool
}

// SwitchedOffIn reports whether the operator's signed notes let no phone relay. They are JSON, whose texts cannot hold a bare quote.
func SwitchedOffIn(notes []byte) bool { return bytes.Contains(notes, []byte(`"phones_off":true`)) }

// Memory is what a page keeps across a reload. The zero value is that of a first visit.
type Memory struct {
	// Refused says that the user has said no. That holds on every network, until they press the button.
	Refused bool
	// Agreed says that the user has said yes. That holds only on Network.
	Agreed bool
	// Network is where they said so. It is zero until the page has learnt its address.
	Network netip.Prefix
	// Relayed counts the bytes since the last yes, or since the first visit.
	Relayed int64
}

// Reason says why a page does not relay. The values are those of its status.
type Reason string

// Reasons, of which the first that applies is given.
const (
	MobileData  Reason = "mobile-data"
	SwitchedOff Reason = "switched-off" // by the operator, for all phones
	Unable      Reason = "unable"
	SavingData  Reason = "saving-data"
	LowBattery  Reason = "low-battery"
	Refused     Reason = "refused"
	UsedUp      Reason = "used-up"       // it has relayed its Allowance
	NeedsAnswer Reason = "needs-consent" // the browser does not tell enough
	Hidden      Reason = "hidden"
)

// Verdict is what a page is to do now.
type Verdict struct {
	// Why is empty if the page may relay.
	Why Reason
	// Asks says that the question is on the screen. Page.Answer takes it away.
	Asks bool
}

// Relays reports whether the page may pass the stream on.
func (v Verdict) Relays() bool { return v.Why == "" }

// Page applies the rules to one page. The zero value is ready to use.
type Page struct {
	Memory
	connection Connection   // as last told
	asksUntil  unit.Instant // zero unless the question is on the screen
	placeBy    unit.Instant // zero unless a yes is waiting for its network
	relayedOn  *line        // where the page was last allowed to relay, or nil
}

// line is what a page can tell one way to the internet from another by.
type line struct {
	connection Connection
	network    netip.Prefix
}

func (f Facts) line() line { return line{f.Connection, NetworkOf(f.Address)} }

// Answer takes the user's answer to the question, or a press of the button.
func (p *Page) Answer(yes bool) {
	p.asksUntil, p.placeBy = 0, 0
	if yes {
		p.Memory = Memory{Agreed: true}
	} else {
		p.Memory = Memory{Refused: true, Relayed: p.Relayed}
	}
}

// Share takes what the site's other tabs remember. Their no and their bytes count here too, but a yes is given in each tab.
func (p *Page) Share(others Memory) {
	if others.Refused {
		p.Answer(false)
	}
	p.Relayed = max(p.Relayed, others.Relayed)
}

// Count adds bytes that the page has relayed.
func (p *Page) Count(bytes int64) { p.Relayed += bytes }

// Judge says what the page is to do. Call it whenever a fact may have changed, and after Answer.
func (p *Page) Judge(now unit.Instant, f Facts) Verdict {
	p.followNetwork(now, f)
	why := p.reason(f)
	if why == "" && (p.relayedOn == nil || *p.relayedOn != f.line()) {
		p.relayedOn = new(f.line())
	}
	// A yes that is only waiting for the address is not asked for again.
	wantsAnswer := why == UsedUp || why == NeedsAnswer && !p.Agreed
	if !wantsAnswer || f.Hidden {
		p.asksUntil = 0
	} else if f.RoomShort {
		p.asksUntil = now.Add(questionStays)
	}
	return Verdict{Why: why, Asks: now < p.asksUntil}
}

// MayBeMetered reports whether a page that has just been told not to relay must stop at once, since each further byte may be paid for.
// Otherwise it may feed its children while they move.
func (p *Page) MayBeMetered(f Facts) bool {
	left := f.Phone && f.Connection != WiFi && p.relayedOn != nil && *p.relayedOn != f.line()
	return left || f.Connection == Mobile || p.reason(f) == NeedsAnswer
}

// followNetwork ends a yes when the phone moves to another network, which may be mobile data.
// A browser that does not tell of the move still shows it by a new public address.
func (p *Page) followNetwork(now unit.Instant, f Facts) {
	moved := p.connection != Untold && f.Connection != p.connection
	if p.Agreed && !p.Network.IsValid() {
		p.placeBy = cmp.Or(p.placeBy, now.Add(placedWithin))
		moved = moved || now > p.placeBy
	}
	p.connection = f.Connection
	if here := NetworkOf(f.Address); here.IsValid() && p.Agreed {
		moved = moved || p.Network.IsValid() && p.Network != here
		p.Network = here
	}
	if moved {
		p.Agreed, p.Network = false, netip.Prefix{}
	}
}

// NetworkOf leaves out the half of an IPv6 address that a phone changes by itself.
func NetworkOf(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

func (p *Page) reason(f Facts) Reason {
	told := f.Connection == WiFi && f.Battery == BatteryFine
	switch {
	case f.Connection == Mobile:
		return MobileData
	case f.Phone && f.SwitchedOff:
		return SwitchedOff
	case f.Phone && f.Unable:
		return Unable
	case f.SavesData:
		return SavingData
	case f.Phone && f.Battery == BatteryLow:
		return LowBattery
	case p.Refused:
		return Refused
	case !f.Phone:
		return ""
	case p.Relayed >= Allowance:
		return UsedUp
	case !told && !(p.Agreed && f.Address.IsValid()):
		return NeedsAnswer
	case f.Hidden:
		return Hidden
	}
	return ""
}
