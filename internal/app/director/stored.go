package director

// What the data folder remembers of the operator's decisions, and how a start's flags add to them.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

const programmeFile = "programme.json"

// stored is programmeFile.
type stored struct {
	Flags                         // as they were last given
	Decisions []decision.Decision `json:"decisions,omitempty"`
	// DecidesTrust is false in the file of a release in which --trusted-keeper made no decision.
	DecidesTrust bool `json:"decides_trust,omitempty"`

	// Earlier releases wrote these in place of Decisions.
	OldProgramme  programme `json:"programme,omitzero"`
	OldTelescopes []string  `json:"telescopes,omitempty"`
	OldRate       unit.Rate `json:"rate_bps,omitempty"`

	isCopy bool // the folder is known to be one
}

// Open reads the last start's decisions, and adds the flags that have changed since.
func Open(cfg Config) (*Director, error) {
	var last stored
	err := cfg.Dir.Load(programmeFile, &last)
	if errors.Is(err, datadir.ErrDamaged) {
		cfg.Log.Warn("what was set on the console is lost, unless the archive or the other origin has it", "err", err)
		last = stored{}
	} else if err != nil {
		return nil, err
	}
	last.isCopy = cfg.Restored
	if err := cfg.Flags.readExpectation(last.Flags, time.Unix(0, int64(cfg.Now))); err != nil {
		return nil, err
	}
	if e := cfg.Flags.Expected; e.Viewers != 0 && e.Over(cfg.Now) && e != last.Expected { // no error, since a spare machine may be started late with the same flags
		cfg.Log.Warn("the time of --expect-at has passed, so no room is kept", "utc", time.UnixMilli(e.AtMS).UTC().Format(time.DateTime))
	}
	set, err := last.start(cfg.Flags, cfg.Now, cfg.NewBroadcast)
	if err != nil {
		return nil, err
	}
	if set.Rate() != cfg.Flags.Rate {
		cfg.Log.Info("the stream's rate is the one that was last decided", "mbps", set.Rate().InMbps())
	}
	if _, asOf := set.Ended(); cfg.EndedAt > asOf || cfg.Ended && asOf == 0 {
		set = set.Merge(set.NextEnd(cfg.EndedAt, cfg.Ended))
	}
	set = set.Merge(last.trustBeforeUpgrade(cfg.Flags)...)
	if cfg.Flags.Backup {
		set = set.Merge(decision.Decision{Key: decision.Backup, Value: "has run", Basis: decision.Decided, At: 1})
	}
	d := newDirector(cfg, set)
	if cfg.LostDisk && last.Rate == 0 {
		d.log.moments.restoreBefore = cfg.Now
	}
	return d, nil
}

// trustBeforeUpgrade says that no keeper is trusted, if a first origin comes from such a release with no flag. Its command was all that counted then.
// Any decision outranks this, but the list that a backup has stored does not.
func (s stored) trustBeforeUpgrade(given Flags) []decision.Decision {
	if s.DecidesTrust || s.Rate == 0 || s.isCopy || s.Backup || given.Backup || given.Trusted != "" {
		return nil
	}
	return []decision.Decision{{Key: decision.Trusted, Basis: decision.Assumed, At: 1}}
}

// start returns the decisions with which an origin starts. newBroadcast says that its key was made just now.
func (s stored) start(given Flags, now unit.Instant, newBroadcast bool) (decision.Set, error) {
	backup, last := given.Backup, s.Flags
	if last.Backup != backup {
		last = Flags{} // the folder is a copy of the other origin's
	}
	d := draft{Set: s.decisions(backup), now: now}
	d.keepNumbers() // earlier releases stored none
	before, first := d.programme(), last.Rate == 0
	if first && given.Title != "" || given.Title != last.Title {
		d.put(titleKey, given.Title)
	}
	if first && given.StartsMS != 0 || given.StartsMS != last.StartsMS {
		d.put(startsKey, timedValue(given.StartsMS, ""))
	}
	if first && given.PhonesOff || given.PhonesOff != last.PhonesOff {
		d.put(phonesKey, phonesValue(given.PhonesOff))
	}
	if given.Trusted != last.Trusted {
		d.put(decision.Trusted, given.Trusted)
	}
	if given.Expected != last.Expected {
		d.put(decision.Expected, given.Expected.Value())
	}
	// A backup on too small a line is not ready, but that is no reason to change the show.
	outgrown := given.Upload != last.Upload && !backup && CheckRate("the rate", d.Rate(), given.Upload) != nil
	if given.Rate != last.Rate || d.Rate() == 0 || outgrown {
		d.put(decision.Rate, decision.RateValue(given.Rate))
	}
	if flag := d.Get(rateFlagKey); !backup && (flag.Basis != decision.Decided || flag.Value != decision.RateValue(given.Rate)) {
		d.put(rateFlagKey, decision.RateValue(given.Rate))
	}
	for _, name := range last.Telescopes {
		if !hasName(given.Telescopes, name) {
			d.removeTelescope(name)
		}
	}
	flagged := map[decision.Key]bool{}
	for _, text := range given.Telescopes {
		name, err := ingest.CheckName(text)
		if err != nil {
			return d.Set, err
		}
		flagged[telescopeKey(name)] = true
		if len(flagged) > ingest.MaxTelescopes {
			return d.Set, errTooManyTelescopes
		}
		if !hasName(last.Telescopes, name) {
			d.addTelescope(name)
		}
	}
	if !first || newBroadcast {
		if err := d.programme().checkGrowth(before); err != nil {
			return d.Set, fmt.Errorf("--title or --starts does not fit: %w", err)
		}
	}
	known := s.decisions(backup)
	switch {
	case newBroadcast:
		return d.Merge(recordFlags(known, nil, given, now)...), nil
	case !first:
		for i, made := range d.made {
			switch isNumber := made.Key.Kind() == numberKind; {
			case isNumber && known.Get(made.Key).Basis != decision.Decided:
				d.made[i].Basis = decision.Assumed // until the origin has heard whether the telescope has one
			case isNumber:
				d.made[i] = known.Next(0, made.Key, "") // the one that it had before its removal may be another's now
			case made.Key == rateFlagKey:
			case made.Key == decision.Rate && outgrown && !s.isCopy: // no rate that the upload has outgrown may come back
			default:
				d.made[i] = known.Next(0, made.Key, made.Value)
			}
		}
		remembered := &last
		if s.isCopy && len(firstUses(known)) == 0 {
			remembered = nil // the release that wrote it recorded no flags, so nobody can show that one is old
		}
		return known.Merge(append(d.made, recordFlags(known, remembered, given, now)...)...), nil
	}
	// The flags may be the usual ones, and must not undo what has been decided since they were new.
	assumed := slices.Clone(d.made)
	for i := range assumed {
		if assumed[i].Basis = decision.Assumed; backup {
			assumed[i].Basis = decision.AssumedByBackup
		}
	}
	return known.Merge(append(assumed, recordFlags(known, nil, given, now)...)...), nil
}

// decisions returns what the file has. Those of an earlier release have no dates, so they come before all others, and the backup's first.
func (s stored) decisions(backup bool) decision.Set {
	d := draft{Set: decision.Set{}.Merge(s.Decisions...), now: 100}
	if backup {
		d.now = 1
	}
	if len(s.Decisions) > 0 || s.Rate == 0 && len(s.OldProgramme.notes())+len(s.OldTelescopes) == 0 {
		return d.Set
	}
	d.putProgramme(s.OldProgramme)
	if rate := cmp.Or(s.OldRate, s.Rate); rate != 0 {
		d.put(decision.Rate, decision.RateValue(rate))
	}
	for i, name := range s.OldTelescopes {
		d.putAfter(d.now+unit.Instant(i), telescopeKey(name), name)
	}
	return d.Set
}
