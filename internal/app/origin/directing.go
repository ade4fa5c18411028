package origin

// The controls with which the operator directs the show.

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
)

var (
	errStandingBy = errors.New("this origin stands by: do that on the console that says \"On air\"")
	errNoAudience = errors.New("this origin stands by and the other does not answer, so no viewer would see that")
)

func standsBy(s peer.Status) bool { return s.Origin.Pair != nil && !s.Origin.Pair.Acting }

type named struct{ Name string }

func (o *origin) routeDirecting() {
	httpapi.Control(o.Web, "cut", o.cut)
	httpapi.Control(o.Web, "add-telescope", o.addTelescope)
	httpapi.Control(o.Web, "remove-telescope", o.removeTelescope)
	o.Web.Guarded("GET /control/preview", http.HandlerFunc(o.servePreview))
	httpapi.Control(o.Web, "programme", o.setProgramme)
	httpapi.Control(o.Web, "announce", o.announce)
	httpapi.Control(o.Web, "mark", o.mark)
	httpapi.Control(o.Web, "unmark", o.unmark)
	httpapi.Control(o.Web, "rate", o.setRate)
	o.Go(o.director.run)
	o.Go(o.followDecisions)
}

// notes is tree.OriginConfig.Notes.
func (o *origin) notes() []byte { return o.director.notes(o.ingest.OnAir()) }

func (o *origin) setProgramme(body struct{ Title, Starts *string }) error {
	return o.decide(func(d *draft) error {
		if body.Title != nil {
			title, err := ParseTitle(*body.Title)
			if err != nil {
				return err
			}
			d.put(titleKey, title)
		}
		if body.Starts != nil {
			startsMS, err := ParseTime(*body.Starts)
			if err != nil {
				return err
			}
			d.put(startsKey, timedValue(startsMS, ""))
		}
		return nil
	})
}

func (o *origin) announce(body struct {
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
	return o.decide(func(d *draft) error {
		switch s := o.Peer.Status(); {
		case text == "":
			d.put(announcementKey, "")
		case standsBy(s) && (s.Origin.Pair.Other == nil || !s.Origin.Pair.Other.Present):
			return errNoAudience // it would be over before the two meet
		default:
			d.put(announcementKey, timedValue(d.nowMS()+lasts.Milliseconds(), text))
		}
		return nil
	})
}
