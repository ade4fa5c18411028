package registrar

import (
	"context"
	"net/netip"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

const (
	// maxCompared keepers are compared with each other, which takes quadratic time.
	// Any more count as a host each.
	maxCompared = 512
)

// Takers counts the online keepers by whether they can take more data. Each keeper is in one count.
type Takers struct {
	Hosts       int `json:"hosts"`       // that can; archiving needs three
	SameHost    int `json:"same_host"`   // share a host with one of those, or run on the origin's machine
	OneFamily   int `json:"one_family"`  // have only IPv4 or only IPv6, and may share a host with one that has only the other
	Full        int `json:"full"`        // have no room
	Unreachable int `json:"unreachable"` // accept no connection from strangers
	Silent      int `json:"silent"`      // were there a moment ago, and do not answer now
	// Outdated are the addresses of keepers that run an earlier umbra.
	Outdated []netip.AddrPort `json:"outdated,omitempty"`
}

func (r *Registrar) countTakers(present []*placement.Keeper, answers map[rpc.Contact]bool) (t Takers) {
	t.Outdated = r.Outdated()
	var able []*placement.Keeper
	for _, k := range present {
		switch answering, called := answers[rpc.To(k)]; {
		case called && !answering:
			t.Silent++
		case k.Machine == r.Machine:
			t.SameHost++
		case k.Filtered:
			t.Unreachable++
		case !placement.HasRoomForChunks(k):
			t.Full++
		default:
			able = append(able, k)
		}
	}
	// Those that cannot count are not among the present. One with no room may be retiring.
	all, _ := r.Roster.View(r.Now(), nil)
	absent := r.Policy(false).Absent
	for _, k := range placement.Only(all, func(k *placement.Keeper) bool { return !k.Open && k.Silence < absent && k.Free > 0 }) {
		switch own := r.Roster.Record(k.Key); {
		case r.Network.BesideOrigin(k.Addr.Addr()):
			t.SameHost++
		case own != nil && !own.Open || !r.Network.Counts(k.Addr):
			t.Unreachable++
		}
	}
	compared := able[:min(len(able), maxCompared)]
	distinct := len(placement.Distinct(compared))
	shared := len(compared) - distinct
	t.OneFamily = distinct - len(placement.Apart(compared))
	t.Hosts, t.SameHost = len(able)-shared-t.OneFamily, t.SameHost+shared
	// Of a large roster only some are called. If hardly any of those answers, the others are not taken on trust.
	answering := placement.Only(present, func(k *placement.Keeper) bool { return answers[rpc.To(k)] })
	if hosts := len(placement.Apart(answering)); t.Silent > 0 && hosts < placement.Quorum {
		t.Hosts = min(t.Hosts, hosts)
	}
	return t
}

func (r *Registrar) answerReportFull(_ context.Context, from rpc.Contact, report rpc.FullReport) (rpc.None, error) {
	if _, err := r.Catalogue.Admit(report.Grant, from.Key); err != nil || report.Size > store.MaxBytes {
		return rpc.None{}, rpc.ErrRefused
	}
	r.noteRefused(report.Size)
	return rpc.None{}, nil
}

func (r *Registrar) noteRefused(size int64) {
	for known := r.refusedBytes.Load(); size > known && !r.refusedBytes.CompareAndSwap(known, size); {
		known = r.refusedBytes.Load()
	}
}

// noteTaken ends the warning about a refused shelf once one as large is archived.
func (r *Registrar) noteTaken(e *catalogue.Entry) {
	if size := r.refusedBytes.Load(); slices.ContainsFunc(e.Shelves, func(s catalogue.Shelf) bool { return s.Size >= size }) {
		r.refusedBytes.CompareAndSwap(size, 0)
	}
}

// stillRefused returns the size of a refused shelf, unless three of these keepers' hosts have room for it now.
func (r *Registrar) stillRefused(counted []*placement.Keeper) int64 {
	size := r.refusedBytes.Load()
	roomy := placement.Only(counted, func(k *placement.Keeper) bool { return k.Free >= store.FileBytes(size) })
	if placement.CountHosts(roomy, placement.Quorum) == placement.Quorum {
		r.refusedBytes.CompareAndSwap(size, 0)
		return 0
	}
	return size
}
