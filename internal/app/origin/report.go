package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/app/recap"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/failover"
)

// keepFigures records the event, shares the records with the other origin, and serves their report.
func (o *origin) keepFigures() error {
	sealer, err := newSealer(o.Key.Seed, "umbra event figures 1")
	if err != nil {
		return err
	}
	book := recap.NewBook()
	exchange := recap.NewExchange(book, sealer, o.otherOrigin, o.Socket.Write)
	o.Socket.Divert(socket.Recap, exchange.Receive)
	o.Go(exchange.Run)
	recording, stopped := context.WithCancel(context.Background()) // the disk gets the last records too
	o.Go(onDisk(func(context.Context) { book.Keep(recording, o.Dir) }))
	o.Go(func(ctx context.Context) error {
		defer stopped()
		o.recordFigures(ctx, recap.NewRecorder(book, o.isBackup, o.FreshKey))
		return nil
	})
	o.Web.HandleFunc("GET /report.json", func(w http.ResponseWriter, r *http.Request) { o.serveReport(w, r, book) })
	return nil
}

// otherOrigin returns its address while it is present.
func (o *origin) otherOrigin() netip.AddrPort {
	if pair := o.Peer.Status().Origin.Pair; pair != nil && pair.Other != nil && pair.Other.Present {
		return pair.Other.Addr
	}
	return netip.AddrPort{}
}

func (o *origin) recordFigures(ctx context.Context, recorder *recap.Recorder) {
	var second int64
	var blackout blackoutWatch
	for wait.For(ctx, time.Second) {
		p := o.Peer.Status()
		look, acting := lookOf(p, o.Health.List()), !director.StandsBy(p)
		if acting {
			seen := sources{senders: o.senders.Senders(), encoderSilent: o.ingest.FellSilent()}
			if !blackout.ownView {
				seen.lastWarnings = recorder.LastWarnings(look.Second - int64(blackoutOutlasts/time.Second))
			}
			cause := blackout.look(time.Now(), p.State, seen)
			o.setSourceCutOff(cause != "")
			if cause != "" && !look.OnAir {
				look.OnAir, look.Blackout, look.Warnings = true, true, append(look.Warnings, cause)
			}
			recorder.Look(look)
		} else {
			blackout = blackoutWatch{}
			recorder.Break()
		}
		second = look.Second
		recorder.Servers(second, o.lookAtServers(p), acting)
	}
	recorder.Close(second)
}

func (o *origin) setSourceCutOff(cutOff bool) {
	o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) {
		if root := node.Acting(); root != nil {
			root.SetSourceCutOff(cutOff)
		}
	})
}

// lookOf takes the same figures as the console shows.
func lookOf(p peer.Status, warnings []health.Warning) recap.Look {
	s, on := httpapi.StatusOf(p), p.Origin.Quality.Total.On
	look := recap.Look{
		Second: s.OriginTimeMS / 1000, OnAir: s.State == playout.Live, Ended: s.State == playout.Ended, Machine: p.Peer.String(),
		Totals: recap.Sums{
			Owed: int64(s.Origin.OwedS), Lost: int64(s.Origin.LostS), Small: int64(s.Origin.SmallS), Dropped: int64(s.Origin.DroppedChunks),
			Program: int64(on.Programs), Browser: int64(on.Browsers), Phone: int64(on.Phones), Unaccounted: int64(p.Origin.Quality.Total.Unaccounted),
			FedByPhones: int64(on.FedByPhones), PhoneBytes: int64(on.PhoneBytes),
		},
	}
	if a := s.Origin.Audience; a != nil {
		look.People = &recap.People{Full: int64(a.Watching), Small: int64(a.Small), Behind: int64(a.Behind), Queued: int64(a.Queue), ByNeed: int64(a.SmallByNeed)}
		look.Each = recap.Sums{ByNeed: int64(a.SmallByNeed)}
	}
	for _, w := range warnings {
		if w.Severity != health.Notice {
			look.Warnings = append(look.Warnings, w.Code)
		}
	}
	return look
}

func (o *origin) serveReport(w http.ResponseWriter, r *http.Request, book *recap.Book) {
	from, fromErr := strconv.ParseInt(cmp.Or(r.FormValue("from"), "0"), 10, 40)
	to, toErr := strconv.ParseInt(cmp.Or(r.FormValue("to"), "0"), 10, 40)
	if errors.Join(fromErr, toErr) != nil {
		http.Error(w, "from and to must be times in Unix seconds", http.StatusBadRequest)
		return
	}
	var programme struct{ Title string }
	shown, _ := chunk.SplitNotes(o.notes())
	json.Unmarshal(shown, &programme) // with no programme there is no title
	httpapi.WriteJSON(w, struct {
		Title string `json:"title"`
		recap.Report
	}{programme.Title, book.Report(o.servers.list.Servers(), recap.Window{From: from, To: to})})
}
