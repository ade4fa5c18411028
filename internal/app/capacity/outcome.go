package capacity

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/small"
	"umbra/internal/tuning"
)

const (
	// usableBesideSmall takes the place of usable for the full picture's slots, if there is a small one. They then reach viewers through a
	// waitlist, and some stand empty meanwhile. journal/small-picture-plan.md has the runs that it comes from.
	usableBesideSmall = 0.88
	// slowestLine is the least download of a slow line, as on a crowded mast.
	slowestLine = 600 * unit.Kbps
	// fastestSlowLine is the most.
	fastestSlowLine = 1500 * unit.Kbps
	// lineMargin is how many times a picture's rate a line must download, for headers and repairs.
	lineMargin = 1.25
)

// taken is the share of the origin's full slots, and of the servers', that are held by viewers who came before the origin could see a shortage coming.
type taken struct{ atOrigin, atServers float64 }

var (
	// inARush is for a crowd that comes within half a minute.
	inARush = taken{0.6, 0.85}
	// inATrickle is for one that comes slowly, and stays. A server always keeps a tenth for the small picture.
	inATrickle = taken{1, 0.9}
	// afterTurnover is for one whose first comers have left.
	afterTurnover = taken{}
)

// outcome is what a Crowd gets at one rate.
type outcome struct {
	room
	// If there is a small picture, lit have either picture, and unlit have none for lack of upload.
	lit, unlit float64
}

// class is viewers who can reach the same relays.
type class struct{ atHome, mobile float64 }

// ableTo returns how many of a class can download a picture of that rate.
func (c Crowd) ableTo(rate unit.Rate, of class) float64 {
	tooSlow := min(max(float64(rate.Times(lineMargin)-slowestLine)/float64(fastestSlowLine-slowestLine), 0), 1)
	return of.atHome + of.mobile*(1-c.SlowLines*tooSlow)
}

// outcomeAt shares the upload out as the tree does. Those who come first keep the full picture, because nobody is moved down.
// Then comes the small picture for everybody, and then the full one for as many as the rest allows.
func (c Crowd) outcomeAt(stream unit.Rate, early taken) (o outcome) {
	r := rates{full: stream}
	r.small, _ = small.RateFor(c.Small, stream, c.OriginUpload) // zero says enough
	open, all, mostForStrict := c.supplies(r)
	mobile := float64(c.Viewers) * c.Phones * (1 - c.WiFi)
	atHome := float64(c.Viewers) - mobile
	strict := class{atHome * c.Symmetric, mobile * c.SymmetricPhones}
	others := class{atHome - strict.atHome, mobile - strict.mobile}

	wideStrict, wideOthers := c.ableTo(stream, strict), c.ableTo(stream, others)
	used, first := usable, 0.0
	if r.small != 0 {
		used, first = usableBesideSmall, min(wideStrict+wideOthers, c.hostsSupply(r, early.atOrigin, early.atServers).full)
		places := first + usable*max(0, all.onlySmall-first*r.smallPerFull())
		reachable := open.onlySmall
		if c.luck < 0 { // none of those who came first, and hold the open hosts' slots, needed an open host
			reachable = max(0, reachable-first*r.smallPerFull())
		}
		litStrict := min(c.ableTo(r.small, strict), usable*reachable, places)
		litOthers := min(c.ableTo(r.small, others), places-litStrict)
		o.lit, o.unlit = litStrict+litOthers, (c.ableTo(r.small, strict)-litStrict)+(c.ableTo(r.small, others)-litOthers)
		forStrict := min(litStrict*(1+tuning.Default.StrictSpare), open.onlySmall) // their spare slots can be nowhere else
		open.full = r.fullBeside(forStrict, open)
		all.full = r.fullBeside(forStrict+litOthers*(1+tuning.Default.SmallSpare), all)
	}
	o.room = room{places: used * all.full, wanted: wideStrict + wideOthers}
	if forStrict := min(used*open.full, mostForStrict); forStrict < wideStrict {
		o.places = min(o.places, wideOthers+forStrict)
	}
	o.places = max(o.places, first)
	return o
}

// fullBeside returns how many can have the full picture, of viewers who would otherwise need so many small slots.
func (r rates) fullBeside(smallSlots float64, s supply) float64 {
	return max(0, min(s.full, (r.smallIn(s)-min(smallSlots, s.onlySmall))/(r.smallPerFull()-1)))
}

// smallIn returns all of a supply, in slots of the small picture.
func (r rates) smallIn(s supply) float64 { return s.full*r.smallPerFull() + s.leftOver }
