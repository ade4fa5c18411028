package archive

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/registrar"
	"umbra/internal/base/health"
)

// fewWaiting chunks in the spool are no cause for a warning.
const fewWaiting = 5

// Losses counts the seconds of the show that never reached the archive.
type Losses struct {
	Dropped int64 `json:"dropped,omitzero"` // see registrar.Status.ChunksDropped
	Unkept  int64 `json:"unkept,omitzero"`  // they were lost on the way from the encoder, or no keeper took them and the origin had no room
}

// OriginStatus is the "archive.origin" part of /status.
type OriginStatus struct {
	registrar.Status
	// Lost stands for ChunksLost. It is nil in place of a zero that nobody can vouch for.
	Lost *int64 `json:"chunks_lost"`
	// SecondsArchived is ChunksArchived with each second of the show counted once.
	SecondsArchived int64 `json:"seconds_archived"`
	// State is the worst that holds of: starting, at-risk, few-hosts, no-room, waiting, lost, catching-up, owed, set-aside and safe.
	State string `json:"state"`

	lacksTrusted bool // the operator has named keepers, and none of them can take anything
}

// CountLosses takes the losses of earlier runs and the chunks that this run has
// dropped or lost from its source. It returns the totals, for the caller to keep for the next run.
func (o *Origin) CountLosses(earlier Losses, dropped, lost int) Losses {
	known := Losses{earlier.Dropped + int64(dropped), earlier.Unkept + int64(lost)}
	o.losses.Store(&known)
	return Losses{known.Dropped, known.Unkept + o.feed.Lost()}
}

// Unknown is that of package registrar.
type Unknown = registrar.Unknown

// NewestEarlier is that of registrar.Feed.
func (o *Origin) NewestEarlier() uint64 { return o.feed.NewestEarlier() }

// NewestListed is that of registrar.Feed.
func (o *Origin) NewestListed() [2]uint64 { return o.feed.NewestListed() }

// CountUnknown is that of registrar.Feed.
func (o *Origin) CountUnknown(times Unknown) Unknown { return o.feed.CountUnknown(times) }

// DroppedEarlier is that of registrar.Feed.
func (o *Origin) DroppedEarlier(stretches [][2]uint64) { o.feed.DroppedEarlier(stretches) }

// uncounted is registrar.Registrar.Losses.
func (o *Origin) uncounted() (lost, dropped int64) {
	if losses := o.losses.Load(); losses != nil {
		return losses.Unkept, losses.Dropped
	}
	return 0, 0
}

// KnowsLess reports whether this origin would refuse stations that the other admits, if it took the show.
func (o *Origin) KnowsLess() bool {
	r := o.registrar.Load()
	return r != nil && r.KnowsLess()
}

// Status is cheap enough to call every second.
func (o *Origin) Status() Status {
	s := Status{Role: "origin", Origin: new(OriginStatus)}
	if r := o.registrar.Load(); r != nil {
		s.Origin.Status = r.Status()
		s.fill(r.Node)
		s.Keepers = r.KeepersUp()
		s.Origin.lacksTrusted = r.NeedsTrusted() && !slices.ContainsFunc(r.TrustedKeepers(), placement.HasRoomForChunks)
	} else {
		s.Origin.ChunksLost, s.Origin.ChunksDropped = o.uncounted()
		s.Origin.LossesUnknown, s.Origin.AtLeast = o.feed.Unknown(), true
	}
	if s.Origin.ChunksLost > 0 || s.Origin.LossesUnknown == 0 {
		s.Origin.Lost = &s.Origin.ChunksLost
	}
	s.Origin.SecondsArchived = max(0, s.Origin.ChunksArchived-o.repeats.Load())
	s.Origin.State = s.Origin.worst(s.CaughtUp)
	return s
}

func (s *OriginStatus) worst(caughtUp bool) string {
	switch {
	case !s.Surveyed:
		return "starting"
	case s.AtRisk > 0:
		return "at-risk"
	case s.Takers.Hosts < placement.Quorum || s.lacksTrusted:
		return "few-hosts"
	case s.RefusedBytes > 0:
		return "no-room"
	case s.ChunksWaiting > fewWaiting:
		return "waiting"
	case s.ChunksLost+s.ChunksDropped > 0:
		return "lost"
	case !caughtUp:
		return "catching-up"
	case slices.ContainsFunc(s.Owing, isOverdue):
		return "owed"
	case s.ChunksSetAside > 0:
		return "set-aside"
	}
	return "safe"
}

func (o *Origin) warn(status Status) {
	s, warnings := status.Origin, o.cfg.Health
	where := "on this disk"
	if s.WriteError != nil {
		where = "in memory"
	}
	warnings.RaiseIf(s.WriteError != nil, health.Warning{
		Code: "archive-unwritten", Severity: health.Degraded,
		Text: fmt.Sprintf("The origin cannot write its own copy of the catalogue and the stream (%v). Keepers still archive both. "+
			"What they have not yet taken is in memory, and a restart may lose it.", s.WriteError),
		Advice: "Free some space on the data folder's disk, or check that it works and is writable. No restart is needed.",
	})
	warnings.RaiseIf(s.ReadError != nil, health.Warning{
		Code: "archive-unreadable", Severity: health.Degraded,
		Text:   fmt.Sprintf("A second of the stream waits on this disk, and cannot be read (%v).", s.ReadError),
		Advice: "Check the data folder's disk. The file is left as it is, and tried again.",
	})
	r := o.registrar.Load()
	adviseVouching := func(condition string) string {
		if r != nil && r.RestartedWithoutKeepers() {
			return "This origin was restarted before it had keepers, so only you can tell. Unless you have rolled its disk back to a snapshot, vouch for it once on the console or with umbra archive vouch."
		}
		if r != nil && r.AfterLongBreak() {
			return "This origin was off for over a day, so no keeper can tell. If " + condition + ", vouch for it on the console or with umbra archive vouch."
		}
		return "Start the earlier keepers. Or, if " + condition + ", vouch for it on the console or with umbra archive vouch."
	}
	warnings.RaiseIf(s.StationsHeld, health.Warning{
		Code: "archive-stations-held", Severity: health.Degraded,
		Text:   "Earlier station files are refused. This origin may have missed a revocation, on an old copy of its disk or while the other origin is out of reach, and nobody who must know of one has answered.",
		Advice: adviseVouching("no station was revoked without this origin"),
	})
	unconfirmed := health.Warning{
		Code: "archive-unconfirmed", Severity: health.Degraded,
		Text:   "The data folder may lack part of the archive's list, and too few of its earlier keepers have answered to tell. Lists and mirrors wait for that.",
		Advice: adviseVouching("nothing was archived or decided without this folder"),
	}
	if r != nil && r.Deserted() {
		unconfirmed.Text = "None of this origin's earlier keepers and viewers answers, so it cannot tell whether it is an old snapshot. Stations, lists and mirrors wait."
	} else if r != nil && r.AfterLongBreak() {
		unconfirmed.Text = "If this origin's disk is an old copy, it and the keepers that answer may all have missed some files. So mirrors can copy, but not sync."
	} else if r != nil && r.AfterBoot() {
		unconfirmed.Text = "This origin's computer has restarted, or is another one. If its disk is an old copy, the keepers that answer may all have missed some files. So mirrors can copy, but not sync, and nothing can be published."
		unconfirmed.Advice = "Once the list has the newest files, vouch for this origin on the console or with umbra archive vouch."
	} else if r != nil && r.AfterBreak() {
		unconfirmed.Text = "This origin was off or frozen for over 30 s. If it ran on another computer meanwhile, the keepers that answer may all have missed some files. So mirrors can copy, but not sync, and nothing can be published."
		unconfirmed.Advice = "Once the list has the newest files, vouch for this origin on the console or with umbra archive vouch."
	} else if r != nil && r.Unwatched() {
		unconfirmed.Text = "No keeper that answers has been on ever since this origin last ran. If its disk is an old copy, or the other origin went on without it, they may all have missed some files, so mirrors can copy, but not sync."
		unconfirmed.Advice = "Start the keepers that were on last. Once the list has the newest files, vouch for this origin on the console or with umbra archive vouch."
	}
	warnings.RaiseIf(r != nil && r.DiskUnconfirmed(), unconfirmed)
	short, waiting := s.Surveyed && s.Takers.Hosts < placement.Quorum, s.ChunksWaiting > fewWaiting
	warnings.RaiseIf(short && (status.Keepers+s.Takers.Silent > 0 || waiting), fewHosts(s.Takers))
	warnings.RaiseIf(s.lacksTrusted && (!short || waiting), health.Warning{
		Code: "archive-no-trusted-keeper", Severity: health.Degraded,
		Text:   "Nothing new can be archived, because none of the trusted keepers is up, has room and counts as a host.",
		Advice: "Start one of them, outside the origin's building. Or restart the origin with another --trusted-keeper.",
	})
	warnings.RaiseIf(!short && s.RefusedBytes > 0, health.Warning{
		Code: "archive-no-room", Severity: health.Degraded,
		Text:   fmt.Sprintf("A file could not be archived, because fewer than three hosts have room for %.1f MB in one piece.", float64(s.RefusedBytes)/1e6),
		Advice: "Start more keepers, or have them lend more disk. If the station's add has given up, have it run again.",
	})
	warnings.RaiseIf(len(s.Takers.Outdated) > 0, outdatedKeepers(s.Takers.Outdated))
	whileWaiting := "Enough keepers are up to take them. If the number does not fall, check the origin's internet connection."
	if r != nil && r.HoldsShow() {
		whileWaiting = "This origin started from a copy, and cannot tell whether the archive was closed since. Start its earlier keepers. Or, if it was not closed, run umbra archive vouch --not-closed."
	} else if s.lacksTrusted {
		whileWaiting = "They are archived as soon as three hosts can take them, one of them a trusted keeper. Leave the origin running."
	} else if short {
		whileWaiting = "They are archived as soon as three hosts can take them. Leave the origin running."
	}
	if s.Closed {
		whileWaiting = "The archive has been closed for good, so it will never take them. Start a new broadcast, in another data folder."
	}
	if s.WaitingAtOther > fewWaiting {
		where, whileWaiting = fmt.Sprintf("(%d of them at the other origin)", s.WaitingAtOther), whileWaiting+" The other origin must run too."
	}
	warnings.RaiseIf(waiting, health.Warning{
		Code: "archive-waiting", Severity: health.Degraded, Advice: whileWaiting,
		Text: fmt.Sprintf("%d seconds of the stream are not archived. They wait %s for keepers.", s.ChunksWaiting, where),
	})
	warnings.RaiseIf(s.AtRisk > 0, health.Warning{
		Code: "archive-at-risk", Severity: health.Degraded,
		Text:   fmt.Sprintf("Part of the archive is on fewer than three hosts that are up (shelves: %d).", s.AtRisk),
		Advice: "Bring the absent keepers back, or start more on other hosts. Keepers with room make new copies by themselves.",
	})
	warnings.RaiseIf(s.ChunksLost > 0, health.Warning{
		Code: "archive-lost", Severity: health.Critical, Advice: "Check the encoder's line and the origin's disk, and start more keepers.",
		Text: fmt.Sprintf("The archive lacks %d s of the show, which were lost on the way from the encoder, or reached no keepers and could not be kept by the origin.", s.ChunksLost),
	})
	warnings.RaiseIf(s.ChunksDropped > 0, health.Warning{
		Code: "archive-dropped", Severity: health.Degraded,
		Text:   fmt.Sprintf("The archive lacks %d s of the show, which the origin dropped because they came far faster than real time, or had over 16 MiB each.", s.ChunksDropped),
		Advice: "If the encoder made its own recording, add that with umbra archive add.",
	})
}

// fewHosts says why the keepers that are up do not make three hosts, and what would.
func fewHosts(t registrar.Takers) health.Warning {
	text := []string{fmt.Sprintf("Nothing new can be archived until there are keepers with room on three hosts. Hosts with room: %d.", t.Hosts)}
	advice := []string{"Start keepers in other places, each with its own internet connection."}
	for _, cause := range []struct {
		keepers      int
		text, advice string
	}{
		{t.SameHost, "that share a computer or an internet connection with another keeper or the origin", ""},
		{t.OneFamily, "that have only IPv4 or only IPv6, and so may share a home with one that has only the other", "Or give such a keeper both kinds of address."},
		{t.Silent, "that have stopped answering", "If they are running, check the origin's internet connection."},
		{t.Full, "that are full", "Or have the full ones lend more disk."},
		{t.Unreachable, "that others cannot connect to", "Or have their owners forward the keeper's UDP port on the router."},
	} {
		if cause.keepers > 0 {
			text, advice = append(text, fmt.Sprintf("Keepers %s: %d.", cause.text, cause.keepers)), append(advice, cause.advice)
		}
	}
	return health.Warning{
		Code: "archive-few-hosts", Severity: health.Degraded,
		Text: strings.Join(text, " "), Advice: strings.Join(strings.Fields(strings.Join(advice, " ")), " "),
	}
}

// maxNamed keepers are named in a warning.
const maxNamed = 5

func outdatedKeepers(addrs []netip.AddrPort) health.Warning {
	var names []string
	for _, addr := range addrs[:min(len(addrs), maxNamed)] {
		names = append(names, addr.String())
	}
	if more := len(addrs) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return health.Warning{
		Code: "archive-outdated-keepers", Severity: health.Degraded,
		Text:   fmt.Sprintf("These keepers run an earlier umbra, so they get nothing new and their copies do not count: %s.", strings.Join(names, ", ")),
		Advice: "Ask their owners to upgrade, and to start it with the same command. Their data folders keep working.",
	}
}
