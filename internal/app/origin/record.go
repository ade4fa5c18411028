package origin

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/tree/failover"
)

const (
	recordFile    = "broadcast.json"
	recordWarning = "origin-disk"
	// A write that takes slowWrite raises a warning, and one that fails is tried again after retryWrite.
	slowWrite, retryWrite = 3 * time.Second, time.Second
)

// record is what the origin remembers across restarts. A change takes effect at
// once and is written in the background, so the file may be old or missing.
type record struct {
	save   func(recordState) error
	health *health.Set

	changed chan struct{} // holds a value while state waits to be written

	mu    sync.Mutex
	state recordState
	tried chan struct{} // closed when the next write has succeeded or failed
}

type recordState struct {
	Reserved uint64    `json:"reserved"` // chunk numbers up to this may be in use
	At       time.Time `json:"reserved_at,omitzero"`
	// Seen is a number from the highest of the other origin's runs, which may be far ahead of the clock.
	Seen   uint64    `json:"seen,omitzero"`
	SeenAt time.Time `json:"seen_at,omitzero"`
	Ended  bool      `json:"ended"`
	// Decided is when the operator last ended or reopened the broadcast, in Unix nanoseconds. Between two origins, the later decision holds.
	Decided unit.Instant `json:"decided,omitzero"`
	// ReplacesFirst says that the origin has the first one's seat, though it is started with --backup.
	ReplacesFirst bool `json:"replaces_first,omitzero"`
	// Behind has the servers behind which the last run stayed.
	Behind []string `json:"behind,omitempty"`
	// OtherSite has the hosts at which those servers last saw the other origin. A keeper there is no host of its own.
	OtherSite []netip.Addr `json:"other_site,omitempty"`
	// ReopenUsed says that the last start had --reopen too, so the flag is no new decision.
	ReopenUsed bool `json:"reopen_used,omitzero"`
	// Reopening is when a --reopen was given that is not yet settled, so that a restart goes on with it.
	Reopening unit.Instant   `json:"reopening,omitzero"`
	Losses    archive.Losses `json:"losses,omitzero"`
	// UnknownLosses counts the times for which nobody knows how much of the show is missing.
	UnknownLosses int64 `json:"unknown_losses,omitzero"`
	// UnknownAtOther is the highest such count that the other origin has reported.
	UnknownAtOther int64 `json:"unknown_at_other,omitzero"`
	// Unsettled says that the last run has not counted its losses to the end, as it does when it is stopped.
	Unsettled bool `json:"unsettled,omitzero"`
	// Backlog says that video from on air was still waiting at the origin or on its way. After an end, that is counted only as it falls due.
	Backlog bool `json:"backlog,omitzero"`
	// Dropped has the first and last numbers of the newest stretches that Losses counts as dropped.
	Dropped [][2]uint64 `json:"dropped_chunks,omitzero"`
	// SecretsHeld says that nobody has confirmed the token and the stream key since a start on a disk that may be old.
	SecretsHeld bool `json:"secrets_held,omitzero"`
	// HeldAfterRestart says that nothing showed that disk to be a copy. HeldAfterEpoch is the last epoch that it knew of.
	HeldAfterRestart bool   `json:"held_after_restart,omitzero"`
	HeldAfterEpoch   uint32 `json:"held_after_epoch,omitzero"`
	telescopeHold
	// HadPeers says that a viewer, a server, a keeper or the other origin has ever been connected.
	HadPeers bool `json:"had_peers,omitzero"`
	// KnownPeers has digests of the keys of the latest children and servers, by which a start knows them though they have restarted too.
	KnownPeers []string `json:"known_peers,omitempty"`
	// HeldSince is when that hold began. KeepersRead says that the archive has since got its history back from the keepers.
	HeldSince   time.Time `json:"held_since,omitzero"`
	KeepersRead bool      `json:"keepers_read,omitzero"`
	// OwnTokens are those that the latest starts printed while the secrets were held.
	OwnTokens []ownToken `json:"own_tokens,omitzero"`
	// Segments is about how far the numbering for gateways has got.
	Segments media.Counts `json:"segments,omitzero"`
	// Timeline is about how far the timestamps have got.
	Timeline media.Reading `json:"timeline,omitzero"`
	// Clocks are those by which its last runs have dated their chunks.
	Clocks failover.SignedClocks `json:"clocks,omitzero"`
}

func loadRecord(dir *datadir.Dir, warnings *health.Set) (*record, error) {
	r := &record{
		save:   func(state recordState) error { return dir.Save(recordFile, state) },
		health: warnings, changed: make(chan struct{}, 1), tried: make(chan struct{}),
	}
	// An origin can start safely without its record, so a damaged one is ignored.
	if err := dir.Load(recordFile, &r.state); err != nil && !errors.Is(err, datadir.ErrDamaged) {
		return nil, err
	}
	return r, nil
}

func (r *record) current() recordState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

func (r *record) reserved() uint64 { return r.current().Reserved }

// instantOf is zero for a time that the record does not give.
func instantOf(t time.Time) unit.Instant { return unit.Instant(max(0, t.Sub(time.Unix(0, 0)))) }

func (r *record) ended() bool { return r.current().Ended }

// reserve is called under the peer's lock.
func (r *record) reserve(seq uint64, now time.Time) {
	r.update(func(s *recordState) { s.Reserved, s.At = max(s.Reserved, seq), now.UTC() })
}

func (r *record) noteClock(c failover.SignedClock) {
	r.update(func(s *recordState) { s.Clocks = s.Clocks.With(c) })
}

// see takes the highest epoch that the node knows of.
func (r *record) see(epoch uint32, now time.Time) {
	if s := r.current(); epoch > chunk.EpochOf(max(s.Reserved, s.Seen)) {
		r.update(func(s *recordState) { s.Seen, s.SeenAt = chunk.Number(epoch, 1), now.UTC() })
	}
}

// maxDropped stretches are remembered. Only those after the last chunk that reached the disk or the keepers matter.
const maxDropped = 64

// drop counts a chunk that was over the budget, and that the archive does not get. Its number is written with the count, so that a later run counts it either as dropped or as lost.
func (r *record) drop(seq uint64) {
	r.update(func(s *recordState) {
		if s.Losses.Dropped++; seq == 0 {
			return
		}
		kept, newest := s.Dropped, [2]uint64{seq, seq}
		if n := len(kept); n > 0 && kept[n-1][1]+1 == seq {
			kept, newest[0] = kept[:n-1], kept[n-1][0]
		}
		s.Dropped = append(slices.Clone(kept[max(0, len(kept)+1-maxDropped):]), newest) // copies of the state share the old list
	})
}

// setEnded notes a decision, and when it was made if that is known.
func (r *record) setEnded(ended bool, decided unit.Instant) (tried <-chan struct{}) {
	return r.update(func(s *recordState) { s.Ended, s.Decided = ended, max(s.Decided, decided) })
}

// update never blocks. The channel is closed once the disk has taken or refused the change.
func (r *record) update(change func(*recordState)) (tried <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.state)
	select {
	case r.changed <- struct{}{}:
	default:
	}
	return r.tried
}

// awaitWrite waits, for at most slowWrite, until the disk has taken or refused the present state.
func (r *record) awaitWrite() {
	select {
	case <-r.update(func(*recordState) {}):
	case <-time.After(slowWrite):
	}
}

// run writes each change, and tries again until the disk takes it.
func (r *record) run(ctx context.Context) error {
	for {
		select {
		case <-r.changed:
			for !r.write() && wait.For(ctx, retryWrite) {
			}
		case <-ctx.Done():
			r.flush()
			return nil
		}
	}
}

// flush tries once to write a change that run has not taken.
func (r *record) flush() {
	select {
	case <-r.changed:
		r.write()
	default:
	}
}

func (r *record) write() (ok bool) {
	r.mu.Lock()
	state, tried := r.state, r.tried
	r.tried = make(chan struct{})
	r.mu.Unlock()
	defer close(tried)

	result := make(chan error, 1)
	go func() { result <- r.save(state) }()
	var err error
	select {
	case err = <-result:
	case <-time.After(slowWrite):
		r.warn(errors.New("the disk does not answer"))
		err = <-result
	}
	if err != nil {
		r.warn(err)
		return false
	}
	r.health.Clear(recordWarning)
	return true
}

func (r *record) warn(cause error) {
	effect := "The stream is not affected."
	if r.ended() {
		effect = "A restart may forget that the broadcast has ended."
	}
	r.health.Raise(health.Warning{
		Code: recordWarning, Severity: health.Degraded,
		Text:   "The origin cannot write to its data folder (" + cause.Error() + "). " + effect,
		Advice: "Free some space on that disk, or check that it works and is writable. No restart is needed.",
	})
}
