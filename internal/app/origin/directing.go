package origin

// The controls with which the operator directs the show: its telescopes, and what the audience is told.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/ingest"
)

// loadDirections reads the last start's directions, and applies the flags that have changed since.
func (o *origin) loadDirections() error {
	var saved directions
	if err := o.Dir.Load(programmeFile, &saved); errors.Is(err, datadir.ErrDamaged) {
		o.Log.Warn("the title, markers, telescopes and rate that were set on the console are lost", "err", err)
		saved = directions{}
	} else if err != nil {
		return err
	}
	overridden := saved.RateFlag != 0 && (o.cfg.Title != saved.TitleFlag || o.cfg.StartsMS != saved.StartsFlag || o.cfg.Rate != saved.RateFlag)
	if o.cfg.Title != saved.TitleFlag {
		saved.TitleFlag, saved.Programme.Title = o.cfg.Title, o.cfg.Title
	}
	if o.cfg.StartsMS != saved.StartsFlag {
		saved.StartsFlag, saved.Programme.StartsMS = o.cfg.StartsMS, o.cfg.StartsMS
	}
	if err := checkRate("the rate", saved.Rate, o.cfg.Upload); err != nil || o.cfg.Rate != saved.RateFlag {
		saved.RateFlag, saved.Rate = o.cfg.Rate, o.cfg.Rate
	} else if saved.Rate != o.cfg.Rate {
		o.Log.Info("the stream's rate is the one that was set on the console", "mbps", saved.Rate.InMbps())
	}
	o.director = &director{dir: o.Dir, onAir: func() string { return o.ingest.OnAir() }}
	o.director.now.Store(&saved)
	if overridden {
		// Otherwise a later start with the earlier flag would bring back what the console had set.
		go o.director.change(func(*directions) error { return nil })
	}
	return nil
}

func (o *origin) addTelescopes() error {
	for _, name := range o.cfg.Telescopes {
		if err := o.ingest.AddTelescope(name); err != nil {
			return err
		}
	}
	for _, name := range o.director.now.Load().Telescopes {
		if err := o.ingest.AddTelescope(name); err != nil {
			o.Log.Warn("a telescope that was added on the console is left out", "telescope", name, "err", err)
		}
	}
	return nil
}

type named struct{ Name string }

func (o *origin) routeDirecting() {
	httpapi.Control(o.Web, "cut", func(body named) error { return o.ingest.Cut(body.Name) })
	httpapi.Control(o.Web, "add-telescope", o.addTelescope)
	httpapi.Control(o.Web, "remove-telescope", o.removeTelescope)
	o.Web.Guarded("GET /control/preview", http.HandlerFunc(o.servePreview))
	httpapi.Control(o.Web, "programme", o.setProgramme)
	httpapi.Control(o.Web, "announce", o.announce)
	httpapi.Control(o.Web, "mark", o.mark)
	httpapi.Control(o.Web, "unmark", o.unmark)
	httpapi.Control(o.Web, "rate", o.setRate)
	o.EachSecond(o.followOtherOrigin)
	o.EachSecond(o.followRate)
}

func (o *origin) addTelescope(body named) error {
	return o.director.change(func(d *directions) error {
		name, _ := ingest.CheckName(body.Name)
		d.Telescopes = append(withoutName(d.Telescopes, name), name)
		return o.ingest.AddTelescope(body.Name)
	})
}

func (o *origin) removeTelescope(body named) error {
	if len(withoutName(o.cfg.Telescopes, body.Name)) < len(o.cfg.Telescopes) {
		return errors.New("that telescope is named by --telescope, so a restart would bring it back: take it out of the command")
	}
	return o.director.change(func(d *directions) error {
		d.Telescopes = withoutName(d.Telescopes, body.Name)
		return o.ingest.RemoveTelescope(body.Name)
	})
}

func withoutName(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(n string) bool { return strings.EqualFold(strings.TrimSpace(n), strings.TrimSpace(name)) })
}

func (o *origin) servePreview(w http.ResponseWriter, r *http.Request) {
	still, err := o.ingest.Preview(r.FormValue("name"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(still))
}

func (o *origin) setProgramme(body struct{ Title, Starts *string }) error {
	return o.director.change(func(d *directions) (err error) {
		if body.Title != nil {
			d.Programme.Title, err = ParseTitle(*body.Title)
		}
		if body.Starts != nil && err == nil {
			d.Programme.StartsMS, err = ParseTime(*body.Starts)
		}
		return err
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
	return o.director.change(func(d *directions) error { return d.Programme.announce(body.Text, o.clock(), lasts) })
}

func (o *origin) mark(body struct{ Name, Time string }) error {
	timeMS, err := ParseTime(body.Time)
	if err != nil {
		return err
	} else if timeMS == 0 {
		timeMS = o.clock().UnixMilli()
	}
	return o.director.change(func(d *directions) error {
		name, err := d.Programme.mark(body.Name, timeMS)
		if err = cmp.Or(err, d.Programme.checkSize()); err != nil {
			return err
		}
		return o.keep.Mark(name, time.UnixMilli(timeMS))
	})
}

func (o *origin) unmark(body named) error {
	name, err := oneLine("a marker's name", body.Name, maxMarkerName)
	if err != nil {
		return err
	}
	return o.director.change(func(d *directions) error {
		d.Programme.unmark(name)
		return o.keep.Mark(name, time.Time{})
	})
}

// clock returns the time by which chunks are dated.
func (o *origin) clock() time.Time { return time.Unix(0, int64(o.Peer.Status().OriginNow)) }

// followOtherOrigin lets an origin that stands by copy the programme and the cuts, so that a takeover changes neither.
// Only such an origin is sent notes.
func (o *origin) followOtherOrigin(_ context.Context, s peer.Status) {
	var theirs programme
	if s.Notes == nil || len(s.Notes) > 0 && json.Unmarshal(s.Notes, &theirs) != nil { // empty notes say that all was taken back
		return
	}
	if theirs.Telescope != o.ingest.OnAir() {
		o.ingest.Cut(theirs.Telescope) // it fails if that telescope sends only to the other origin
	}
	if theirs.Telescope = ""; !bytes.Equal(theirs.notes(), o.director.now.Load().Programme.notes()) {
		o.director.change(func(d *directions) error { d.Programme = theirs; return nil }) // it is in effect even if the disk fails
	}
}
