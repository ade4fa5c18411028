//go:build js

package main

import (
	"net/netip"
	"syscall/js"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/consent"
	"umbra/internal/tree/pictures"
	"umbra/internal/tree/processor"
)

// relaying is what decides whether the page passes the stream on, and to how many.
type relaying struct {
	page    consent.Page
	facts   consent.Facts
	verdict consent.Verdict

	meter      processor.Meter
	busy       time.Duration // since measuredAt
	measuredAt unit.Instant
	relayed    int64 // the viewer's bytes at that time
	mostCopies int
}

// deviceOf reads a Device of tools/jscheck/tab.d.ts.
func deviceOf(told js.Value) consent.Device {
	d := consent.Device{Phone: told.Get("phone").Bool(), SavesData: told.Get("savesData").Bool(), Hidden: told.Get("hidden").Bool()}
	switch told.Get("connection").String() {
	case "wifi":
		d.Connection = consent.WiFi
	case "mobile":
		d.Connection = consent.Mobile
	}
	if battery := told.Get("battery"); battery.Truthy() {
		d.Battery = consent.BatteryAt(battery.Get("level").Float(), battery.Get("charging").Bool())
	}
	return d
}

// memoryOf reads a Consent of the same file.
func memoryOf(kept js.Value) consent.Memory {
	m := consent.Memory{Refused: kept.Get("refused").Bool(), Relayed: int64(kept.Get("relayed_mb").Int()) * 1e6}
	if first, err := netip.ParseAddr(kept.Get("agreed_on").String()); err == nil {
		m.Agreed, m.Network = true, consent.NetworkOf(first)
	}
	return m
}

// heed reads the operator's switch from the notes. Without any, the last word holds.
func (r *relaying) heed(notes []byte) {
	if notes != nil {
		r.facts.SwitchedOff = consent.SwitchedOffIn(notes)
	}
}

// decide lets the viewer relay, or stops it. able says whether the browser and its network can.
func (r *relaying) decide(now unit.Instant, v *pictures.Viewer, able bool) {
	r.facts.Unable = !able
	r.verdict = v.FollowConsent(now, &r.page, r.facts)
}

// measure tells the viewer how many children the processor has time for.
func (r *relaying) measure(now unit.Instant, v *pictures.Viewer) {
	span, relayed := now.Sub(r.measuredAt), v.RelayedBytes()
	if span < statusEvery/2 {
		return
	}
	load := v.Load()
	r.mostCopies = r.meter.Worked(processor.Work{Busy: r.busy, Span: span, Relayed: int(relayed - r.relayed), Stream: v.Full.Rate(), Booked: load.Copies, Behind: load.Behind, Late: load.Late})
	r.busy, r.measuredAt, r.relayed = 0, now, relayed
	v.LimitCopies(r.mostCopies)
}

func (r *relaying) status(v *pictures.Viewer) object {
	m, agreedOn := r.page.Memory, ""
	if m.Network.IsValid() {
		agreedOn = m.Network.Addr().String()
	}
	load := v.Load()
	return object{
		"children": load.Children, "copies": load.Copies,
		"why_not": string(r.verdict.Why), "asks": r.verdict.Asks, "relayed_bytes": v.RelayedBytes(), "busy": r.meter.Busy(), "most_copies": r.mostCopies,
		"consent": object{"refused": m.Refused, "agreed_on": agreedOn, "relayed_mb": m.Relayed / 1e6},
	}
}
