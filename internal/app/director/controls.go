package director

// The controls with which the operator directs the show.

import (
	"errors"
	"fmt"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/tree/decision"
)

var (
	errStandingBy = errors.New("this origin stands by: do that on the console that says \"On air\"")
	errNoAudience = errors.New("this origin stands by and the other does not answer, so no viewer would see that")
)

type named struct{ Name string }

// Route adds the controls to the origin's server.
func (d *Director) Route(web *httpapi.Server) {
	httpapi.Direct(web, "cut", d.cut)
	httpapi.Direct(web, "add-telescope", d.addTelescope)
	httpapi.Direct(web, "remove-telescope", d.removeTelescope)
	httpapi.Direct(web, "programme", d.setProgramme)
	httpapi.Direct(web, "expect", d.expect)
	httpapi.Direct(web, "announce", d.announce)
	httpapi.Direct(web, "mark", d.mark)
	httpapi.Direct(web, "unmark", d.unmark)
	httpapi.Direct(web, "phones", d.setPhones)
	httpapi.Direct(web, "end", func(call httpapi.Call, _ struct{}) error { return d.setEnded(call, true) })
	httpapi.Direct(web, "reopen", func(call httpapi.Call, _ struct{}) error { return d.setEnded(call, false) })
}

// Directing returns what a console needs to use the controls. Call it before reading the decisions that the same status shows, so that those are no older than its version.
func (d *Director) Directing() *httpapi.Directing {
	set := d.Decisions()
	hadBackup := set.Get(decision.Backup).Value != ""
	return &httpapi.Directing{
		Version: d.versions.show(set), ClockMS: time.Now().UnixMilli(), Earlier: earlierMarkers(set),
		HadBackup: hadBackup, EndUnconfirmed: hadBackup && d.endUntold.Load(), Expecting: expecting(set),
	}
}

func (d *Director) setProgramme(call httpapi.Call, body struct{ Title, Starts *string }) error {
	return d.decide(call, func(dr *draft) error {
		if body.Title != nil {
			title, err := ParseTitle(*body.Title)
			if err != nil {
				return err
			}
			dr.put(titleKey, title)
		}
		if body.Starts != nil {
			startsMS, err := ParseTime(*body.Starts)
			if err != nil {
				return err
			}
			dr.put(startsKey, timedValue(startsMS, ""))
		}
		return nil
	})
}

func (d *Director) announce(call httpapi.Call, body struct {
	Text    string
	Seconds *float32
}) error {
	lasts := usualAnnouncement
	if body.Seconds != nil {
		lasts = time.Duration(min(*body.Seconds, 1e6) * float32(time.Second))
	}
	if lasts <= 0 || lasts > longestAnnouncement {
		return fmt.Errorf("an announcement lasts up to %.0f seconds", longestAnnouncement.Seconds())
	}
	text, err := oneLine("an announcement", body.Text, maxAnnouncement)
	if err != nil {
		return err
	}
	return d.decide(call, func(dr *draft) error {
		switch s := d.parts.Peer.Status(); {
		case text == "":
			dr.put(announcementKey, "")
		case StandsBy(s) && !otherIsPresent(s):
			return errNoAudience // it would be over before the two meet
		default:
			dr.put(announcementKey, timedValue(dr.nowMS()+lasts.Milliseconds(), text))
		}
		return nil
	})
}
