// Package belated is an origin's way into the archive for a sender's seconds that viewers did not get.
//
// A sender offers an unwanted second again only if its user says so. So that answer waits until the origin has all decisions from that time,
// and only the other origin can say that it has made no more.
package belated

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

const (
	// settledAfter is how long the director may take to note that a telescope has gone on air.
	settledAfter = 3 * time.Second
	// cutByEnd is how long before an end the chunk that it falls into may have begun. The show stops before that chunk, which leaves no hole to fill.
	cutByEnd = 1500 * time.Millisecond
	// shownWithin is how long after it was made a sender's second can still go on air.
	shownWithin = 8 * time.Second
	// toldWithin is how long an origin that does not answer may take to give a decision to keepers.
	toldWithin = 10 * time.Second
)

// Archive implements sent.Archive.
type Archive struct {
	Peer *peer.Peer
	Keep *archive.Origin
	// KnownSince is that of director.Director.
	KnownSince func(choice decision.Key) (time.Time, bool)
	// HolesKnownFrom is zero for senders. An origin offers an encoder's queue only for holes in the show, and cannot know those from before its start.
	HolesKnownFrom time.Time
}

// Fates implements sent.Archive.
func (a Archive) Fates(seconds []sent.Second) []sent.Fate {
	fates := make([]sent.Fate, len(seconds))
	a.judge(func(j judge) {
		for i, s := range seconds {
			fates[i] = j.fate(s)
		}
	})
	return fates
}

// AddLate implements sent.Archive. It does nothing with a second that is no longer wanted, and the sender asks again.
func (a Archive) AddLate(s sent.Second, data []byte) error {
	keyframe, err := check(s, data)
	if err != nil {
		return fmt.Errorf("second %d: %w", s.Number, err)
	}
	var signed *chunk.Chunk
	data = slices.Clone(data)
	a.judge(func(j judge) {
		if j.fate(s) == sent.Wanted {
			j = j.onClockOf(s)
			start := j.start(s)
			start.Keyframe, start.Undated = keyframe, s.Undated
			if s.Delay == sent.AtSource {
				start.Made, start.Lead = j.offAir.DateOnAir(start.Made, start.Made.Add(s.Late)), 0
			}
			signed = j.node.SignLate(j.local, start, j.former, s.Span, data)
		}
	})
	if signed != nil {
		a.Keep.Save(signed)
		a.Keep.Unshown(signed)
	}
	return nil
}

// check refuses a chunk that is not the second which it is said to be.
func check(s sent.Second, data []byte) (keyframe bool, err error) {
	if len(data) > chunk.MaxSize {
		return false, fmt.Errorf("a chunk may have at most %d bytes", chunk.MaxSize)
	}
	content, err := media.Parse(data)
	if err != nil {
		return false, err
	}
	if s.IsZero() || media.PicturesOf(data).Count != s.Pictures {
		return false, errors.New("its chunk does not match its description")
	}
	return content.Settings != nil, nil
}

// judge calls use under the peer's lock, unless the origin has yet to catch up with its archive.
func (a Archive) judge(use func(judge)) {
	seconds, open := a.Keep.SentSeconds()
	if !open {
		return
	}
	readAt := time.Now().Add(-seconds.UnreadFor()) // first, so that the log is no older
	log, open := a.Keep.DecisionLog()
	if !open {
		return
	}
	// These may wait for the disk, and the stream must not.
	j := judge{archive: seconds, readAt: readAt, closed: seconds.Closed(), recovering: log.Recovering, hearsKeepers: log.Synced && seconds.ReachesQuorum()}
	j.paired, j.knownSince, j.holesKnownFrom = seconds.HasHadTwoOrigins(), a.KnownSince, a.HolesKnownFrom
	var logged []decision.Decision
	for _, s := range log.Settings {
		if d := s.Decided(); d.Key == decision.End || d.Key.Kind() == decision.ChosenKind || d.Key.Kind() == decision.ChosenOnKind || d.IsTimeOffAir() {
			logged = append(logged, d)
		}
	}
	a.Peer.DoOrigin(func(node *failover.Broadcaster, local unit.Instant) {
		set := node.Decisions()
		lacksEnd := slices.ContainsFunc(logged, func(d decision.Decision) bool { return d.Key == decision.End && d.At > set.Get(d.Key).At })
		if !lacksEnd {
			j.node, j.local, j.choices = node, local, director.ChoicesAmong(append(logged, set.All()...))
			j.older = set.ForgottenOffAir(logged)
			j.offAir = node.TimesOffAir(j.older, sent.FormerClock{})
			j.silence = node.SourceSilence(local)
			use(j)
		}
	})
}

// A judge has all that decides a second's fate, as of one moment.
type judge struct {
	node       *failover.Broadcaster
	local      unit.Instant
	archive    archive.SentSeconds
	choices    director.Choices
	knownSince func(choice decision.Key) (time.Time, bool)
	offAir     offair.Stretches
	// older are the stretches that only the log still has.
	older offair.Stretches
	// former is zero unless the judge's dates are on a clock that the broadcast has left.
	former sent.FormerClock
	// silence is how long the source on air has given no sign of life. A slow camera gives one each second.
	silence time.Duration
	// readAt is when the log last had all that the other origin had given to keepers.
	readAt time.Time
	// These say how the archive is.
	closed, recovering, hearsKeepers bool
	// paired says that the archive has had two origins.
	paired bool
	// holesKnownFrom is that of Archive.
	holesKnownFrom time.Time
}

func (j judge) start(s sent.Second) slicer.Start {
	return slicer.Start{Made: j.node.Date(j.local.Add(-time.Since(s.Made))), Lead: s.Lead, Sent: s.ID, Telescope: s.Telescope}
}

// onClockOf returns the judge with its dates on the clock that has dated a second.
func (j judge) onClockOf(s sent.Second) judge {
	if j.former = s.Former; j.former.Step == 0 && j.node.HasMetClock(j.former.Run) {
		j.former.Step = j.node.AheadOf(j.former.Run) // the sender's computer has restarted, so it could not measure that
	}
	if j.former != (sent.FormerClock{}) {
		j.offAir = j.node.TimesOffAir(j.older, j.former)
	}
	return j
}

func (j judge) now() unit.Instant { return j.node.Date(j.local).Add(-j.former.Step) }

func (j judge) fate(s sent.Second) sent.Fate {
	if fate := j.archive.FateOf(s); fate != sent.Wanted {
		return fate
	}
	j = j.onClockOf(s)
	timing := timingOf(s, j.start(s))
	if !j.node.KnowsAirtime(timing) {
		return sent.Unknown
	}
	first, last := timingOf(s, slicer.Start{Made: j.start(s).Made}).Bounds() // of the pictures alone
	need := max(j.needFor(s, first.Made), j.needFor(s, last.Made))
	switch fate := fateOf(j.offAir.Judge(timing)); {
	case fate == sent.Unwanted || need == needless:
		return j.refusal(last.Made.Add(last.Span))
	case need == tooSoon:
	case j.closed:
		return sent.Closed
	default:
		return fate
	}
	return sent.Unknown
}

func timingOf(s sent.Second, start slicer.Start) offair.Timing {
	timing := start.Timing(s.Span, start.Made.Add(s.Late), s.Took)
	timing.Delay, timing.Guessed = s.Delay, s.Undated && !s.Accepted
	return timing
}

// fateOf returns a second's fate as far as the times off air decide it.
func fateOf(verdict offair.Verdict) sent.Fate {
	switch verdict {
	case offair.OnAir:
		return sent.Wanted
	case offair.OffAir:
		return sent.Unwanted
	}
	return sent.Doubtful
}

// A need says whether the show wanted a second's telescope.
type need int

// The needs, from the least.
const (
	needless need = iota
	tooSoon       // the chunk on air at that time may still be on its way
	needed
)

// needFor returns the need for all of a second. The show wants a telescope in reserve only while it has no other picture.
// Whatever was chosen, it wants the seconds without which one of its own cannot be decoded.
func (j judge) needFor(s sent.Second, made unit.Instant) need {
	if j.archive.LeadsIn(s.ID) {
		return needed
	}
	if s.Made.Before(j.holesKnownFrom) && j.hadPicture(made) && j.hadPicture(made.Add(s.Span)) {
		return needless // the other origin may have had these very pictures, under no name that would show it
	}
	former := s.Former.Run
	earlier, unplaced := j.placeChoices(former, made)
	dated := j.choices.Redated(func(d director.ChoiceDate) unit.Instant {
		if slices.Contains(earlier, d.Key) {
			return 0
		}
		return j.dateOfChoice(d, former, made)
	})
	most := j.needBy(dated, s, made)
	// Dates cannot show how many of the unplaced choices came before the second. It is needed if any number makes it so.
	// On the present clock that is at least one, since the others are of earlier starts.
	for before := range len(unplaced) + 1 {
		if before == 0 && former == 0 {
			continue
		}
		most = max(most, j.needBy(dated.Redated(func(d director.ChoiceDate) unit.Instant {
			if i := slices.Index(unplaced, d.Key); i >= before {
				return unit.Never
			} else if i >= 0 {
				return 0
			}
			return d.At
		}), s, made))
	}
	return most
}

func (j judge) hadPicture(at unit.Instant) bool {
	had, _ := j.archive.HadPicture(at)
	return had
}

// placeChoices sorts out those whose clock never met a second's. former is as in dateOfChoice. The earlier ones are from before that clock's
// first choice, or else from before its start. The unplaced ones, in their order, may be on either side of it.
func (j judge) placeChoices(former uint64, made unit.Instant) (earlier, unplaced []decision.Key) {
	dates := j.choices.Dates()
	hasOwn := slices.ContainsFunc(dates, func(d director.ChoiceDate) bool { return d.Clock == former })
	reached := former == 0
	for _, d := range dates {
		reached = reached || d.Clock == former || !hasOwn && !slices.Contains(d.Precedes, former)
		since, known := j.knownSince(d.Key)
		switch {
		case d.Clock == 0 || d.Clock == former || j.node.HasMetClock(d.Clock):
		case !reached || known && j.now().Add(-time.Since(since)) <= made || former == 0 && j.dateOfChoice(d, 0, made) == 0:
			earlier = append(earlier, d.Key)
		default:
			unplaced = append(unplaced, d.Key)
		}
	}
	return earlier, unplaced
}

// needBy is needFor with choices whose dates are on the second's clock.
func (j judge) needBy(choices director.Choices, s sent.Second, made unit.Instant) need {
	switch min(choices.StandingOf(s.Telescope, made), choices.StandingOf(s.Telescope, made.Add(s.Span))) {
	case director.Chosen:
		return needed
	case director.InReserve:
		return max(j.needAt(made), j.needAt(made.Add(s.Span)))
	}
	return needless
}

// dateOfChoice puts a choice on the clock of a second that was made at some time. former names that clock if the broadcast has left it.
func (j judge) dateOfChoice(d director.ChoiceDate, former uint64, made unit.Instant) unit.Instant {
	future := j.now().Add(settledAfter)
	switch {
	case j.former.Step != 0 && d.Clock == former && former != 0:
	case j.node.HasMetClock(d.Clock):
		d.At = d.At.Add(j.node.AheadOf(d.Clock) - j.former.Step)
	case j.former.Step > 0 && d.At > future, j.former.Step < 0 && d.SetBack: // it can only be from after the step
		d.At = d.At.Add(-j.former.Step)
	}
	if d.At > future && made < future {
		return 0 // its clock has been set back since, by an unknown amount
	}
	if since, known := j.knownSince(d.Key); known && (former == 0 || j.former.Step != 0 || j.node.HasMetClock(former)) {
		return min(d.At, j.now().Add(-time.Since(since))) // the present clock may have made up that amount by now
	}
	return d.At
}

func (j judge) needAt(at unit.Instant) need {
	now := j.now()
	endedSince := slices.ContainsFunc(j.offAir, func(off offair.Stretch) bool { return off.From > at && now.Sub(off.From) > settledAfter })
	switch had, known := j.archive.HadPicture(at); {
	case had || j.offAir.Touch(at, cutByEnd):
		return needless
	case known || endedSince || min(j.silence, now.Sub(at)) > shownWithin || now.Sub(at) > media.MaxSpan.Duration(): // no exposure lasts longer
		return needed
	}
	return tooSoon
}

// refusal returns the fate of a second that ends at some time, and that the decisions which this origin has do not want.
func (j judge) refusal(at unit.Instant) sent.Fate {
	age, agreedAt := j.now().Sub(at), j.node.DecisionsKnownUntil()
	switch {
	case age < settledAfter || j.recovering:
		return sent.Unknown
	case agreedAt >= at.Add(j.former.Step):
		return sent.Unwanted
	case j.paired || agreedAt != 0:
		return sent.Unconfirmed
	case age-time.Since(j.readAt) >= toldWithin && j.hearsKeepers:
		return sent.Unwanted // the link has several addresses, and keepers know of no second origin
	}
	return sent.Unknown
}
