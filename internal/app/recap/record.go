// Package recap keeps the whole event's figures, and makes its report.
//
// The figures are a set of records that never change. Each origin adds its own, stores all that it has, and sends the other origin
// those which that one lacks. The report is worked out from the set alone, so two origins with the same records give the same report.
// No record has a field that could hold a viewer's address. journal/event-report.md has the design.
package recap

import "umbra/internal/app/fleet"

// ID names a record among those of all origins.
type ID struct {
	Run    uint64 `json:"run,string" cbor:"1,keyasint"` // random, for each process of an origin
	Number uint32 `json:"n" cbor:"2,keyasint"`
}

// A Record has either a Span or a Server.
type Record struct {
	ID
	At     int64       `json:"at" cbor:"3,keyasint"` // in Unix seconds, on the broadcast's clock
	Span   *Span       `json:"span,omitempty" cbor:"4,keyasint,omitempty"`
	Server *ServerNote `json:"server,omitempty" cbor:"5,keyasint,omitempty"`
}

// A Span is some seconds in a row, as the origin that acted measured them.
type Span struct {
	Seconds int64 `json:"seconds" cbor:"1,keyasint"`
	OnAir   bool  `json:"on_air,omitzero" cbor:"2,keyasint,omitempty"`
	Backup  bool  `json:"backup,omitzero" cbor:"3,keyasint,omitempty"`
	// FirstRun says that this process made the broadcast's key, so that no origin ran before it.
	FirstRun bool `json:"first_run,omitzero" cbor:"4,keyasint,omitempty"`
	// People are those of its fullest second. It is nil if the origin had yet to hear from the audience, and the sums may then be too low.
	People *People `json:"people,omitempty" cbor:"5,keyasint,omitempty"`
	Sums   Sums    `json:"sums,omitzero" cbor:"6,keyasint"`
	// Warnings are the codes of those that were active. Their texts can name addresses, and are left out.
	Warnings []string `json:"warnings,omitempty" cbor:"7,keyasint,omitempty"`
	// Ended says that the operator had ended the show.
	Ended bool `json:"ended,omitzero" cbor:"8,keyasint,omitempty"`
	// MostBehind is the most people who had fallen behind in any of its seconds.
	MostBehind int64 `json:"most_behind,omitzero" cbor:"9,keyasint,omitempty"`
	// Machine is the origin's name as a peer, which outlasts a restart. Records of earlier releases lack it.
	Machine string `json:"machine,omitempty" cbor:"10,keyasint,omitempty"`
}

// People is the audience of one second. Each person is in one of the first four figures.
type People struct {
	Full   int64 `json:"full" cbor:"1,keyasint,omitempty"`
	Small  int64 `json:"small" cbor:"2,keyasint,omitempty"`
	Behind int64 `json:"behind" cbor:"3,keyasint,omitempty"`
	Queued int64 `json:"queued" cbor:"4,keyasint,omitempty"`
	// ByNeed are those of Small who have a slow line, or save data.
	ByNeed int64 `json:"small_by_need,omitzero" cbor:"5,keyasint,omitempty"`
	// NoSource are those of Behind who had a place, and lacked a picture only because the origin had none to send.
	NoSource int64 `json:"no_source,omitzero" cbor:"6,keyasint,omitempty"`
}

// withoutSource returns the audience of a second in which the origin had no picture. Viewers with a place count themselves as watching all the same.
func (p *People) withoutSource() *People {
	if p == nil {
		return nil
	}
	return &People{Behind: p.Behind + p.Full + p.Small, Queued: p.Queued, NoSource: p.Full + p.Small}
}

// fellBehind returns those of Behind whom a source would not have helped.
func (p *People) fellBehind() int64 { return p.Behind - p.NoSource }

func (p *People) lacksSource() bool { return p != nil && p.NoSource > 0 }

// apart returns the four figures that add up to the audience, and ByNeed beside them.
func (p *People) apart() (People, int64) {
	four := *p
	four.ByNeed = 0
	return four, p.ByNeed
}

func (p *People) all() int64 {
	if p == nil {
		return 0
	}
	return p.Full + p.Small + p.Behind + p.Queued
}

// within shortens the queue to fit all who counted themselves in that second. The console's
// queue is the longest of the last few seconds, so it still has those who have just got a place.
func (p *People) within(counted int64) *People {
	if p == nil {
		return nil
	}
	fitted := *p
	fitted.Queued -= min(p.Queued, max(0, p.all()-counted))
	return &fitted
}

// Sums are seconds of the show, summed over people.
type Sums struct {
	Owed  int64 `json:"owed_s" cbor:"1,keyasint,omitempty"`
	Lost  int64 `json:"lost_s" cbor:"2,keyasint,omitempty"`  // not played in the full picture
	Small int64 `json:"small_s" cbor:"3,keyasint,omitempty"` // of Lost, played in the small one
	// ByNeed were spent on the small picture because of a slow line, or by choice.
	ByNeed int64 `json:"by_need_s" cbor:"4,keyasint,omitempty"`
	// These were watched in the program, in a computer's browser, and on a phone or a tablet.
	Program int64 `json:"program_s" cbor:"5,keyasint,omitempty"`
	Browser int64 `json:"browser_s" cbor:"6,keyasint,omitempty"`
	Phone   int64 `json:"phone_s" cbor:"7,keyasint,omitempty"`
	// Dropped are seconds that the origin sent to nobody. They are not summed over people.
	Dropped int64 `json:"dropped_s" cbor:"8,keyasint,omitempty"`
	// Unaccounted is how often a viewer came back and could not tell how much it had missed. The other sums lack that time.
	Unaccounted int64 `json:"unaccounted,omitzero" cbor:"9,keyasint,omitempty"`
	// FedByPhones were got from a phone, and PhoneBytes is what phones sent for them.
	FedByPhones int64 `json:"fed_by_phones_s,omitzero" cbor:"10,keyasint,omitempty"`
	PhoneBytes  int64 `json:"phone_bytes,omitzero" cbor:"11,keyasint,omitempty"`
}

func (s *Sums) fields() [11]*int64 {
	return [...]*int64{&s.Owed, &s.Lost, &s.Small, &s.ByNeed, &s.Program, &s.Browser, &s.Phone, &s.Dropped, &s.Unaccounted, &s.FedByPhones, &s.PhoneBytes}
}

func (s *Sums) add(more Sums, times int64) {
	for i, sum := range s.fields() {
		*sum += *more.fields()[i] * times
	}
}

// dark were played in neither picture. A viewer tells of a lost second before it tells that the small picture had it.
func (s Sums) dark() int64 { return max(0, s.Lost-s.Small) }

// A ServerNote says how much one run of a server had given by a certain time.
type ServerNote struct {
	Peer  string      `json:"peer" cbor:"1,keyasint"`
	Run   string      `json:"run" cbor:"2,keyasint"`
	Name  string      `json:"name" cbor:"3,keyasint"`
	Own   bool        `json:"own" cbor:"4,keyasint"`
	Given fleet.Given `json:"given" cbor:"5,keyasint"`
	// Went is the state of a server that had just gone.
	Went fleet.State `json:"went,omitempty" cbor:"6,keyasint,omitempty"`
	// Cloned says that another server was running with the same key.
	Cloned bool `json:"cloned,omitzero" cbor:"8,keyasint,omitempty"`
	// LastVolunteer says that this run of the origin noted no volunteer's server after this one.
	LastVolunteer bool `json:"last_volunteer,omitzero" cbor:"7,keyasint,omitempty"`
}
