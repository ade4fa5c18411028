//go:build js

package main

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"syscall/js"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// replayer checks the lists and the chunks that the page fetches from keepers, and gives back the show and its video.
type replayer struct {
	broadcast identity.Key
	anchors   []netip.AddrPort // the addresses that the page names
	survey    *archived.Survey
	output    output
	last      uint64 // the last chunk since the decoder started
	// pictures has media.EachPicture for the chunks that the show was found to depend on, by their names.
	pictures map[string][]uint32
}

func newReplayer(broadcast identity.Key, start js.Value) *replayer {
	anchors := append(addresses(start.Get("origins")), addresses(start.Get("keepers"))...)
	return &replayer{broadcast: broadcast, anchors: anchors, survey: archived.NewSurvey(broadcast), pictures: map[string][]uint32{}}
}

// obey carries out a message from the page. It answers all but "restart" with "checked", after any segment.
func (r *replayer) obey(message js.Value) {
	switch message.Get("kind").String() {
	case "restart":
		r.last = 0
		r.output.restart()
	case "list":
		post("checked", object{"genuine": r.survey.Add(message.Get("from").String(), bytesOf(message.Get("bytes"))) == nil}, nil)
	case "show":
		r.postShow()
	case "headings":
		r.postHeadings(bytesOf(message.Get("bytes")))
	case "archived":
		name := message.Get("name").String()
		_, picture := archived.PictureOf(name)
		data, at, err := archived.Open(r.broadcast, name, bytesOf(message.Get("bytes")))
		genuine := err == nil && (at.Seq > r.last || chunk.EpochOf(at.Seq) != chunk.EpochOf(r.last))
		if genuine {
			r.last = at.Seq
			r.output.showVideo(picture, chunk.Moment{Seq: at.Seq, Time: at.Time}, data)
		}
		post("checked", object{"genuine": genuine}, nil)
	case "verified":
		r.last = seqOf(message)
		r.output.showVideo(pictureOf(message), chunk.Moment{Seq: r.last, Time: unit.Instant(durationOf(message.Get("timeMs")))}, bytesOf(message.Get("bytes")))
		post("checked", object{"genuine": true}, nil)
	case "open":
		data, _, err := archived.Open(r.broadcast, message.Get("name").String(), bytesOf(message.Get("bytes")))
		post("checked", object{"genuine": err == nil}, data)
	case "compare":
		name := message.Get("name").String()
		data, _, err := archived.Open(r.broadcast, name, bytesOf(message.Get("bytes")))
		if err == nil {
			r.pictures[name] = media.EachPicture(data)
		}
		post("checked", object{"genuine": err == nil}, nil)
	case "keepers": // a public broadcast must not make a browser send into its own network
		allowed := []any{}
		for _, addr := range addresses(message.Get("addresses")) {
			if slices.ContainsFunc(r.anchors, func(anchor netip.AddrPort) bool { return wire.ScopeOf(anchor.Addr()).Allows(addr) }) {
				allowed = append(allowed, addr.String())
			}
		}
		post("checked", object{"allowed": allowed}, nil)
	}
}

func (r *replayer) postHeadings(entries []byte) {
	found, err := archived.OpenHeadings(r.broadcast, entries)
	headings := make([]any, len(found))
	for i, h := range found {
		headings[i] = object{"isTitle": h.IsTitle, "text": h.Text, "timeMs": time.Duration(h.Time).Milliseconds(), "seq": strconv.FormatUint(h.Seq, 10)}
	}
	post("checked", object{"genuine": err == nil, "headings": headings}, nil)
}

// postShow sends the chunks as lines of text, which is far quicker than making an object of each.
func (r *replayer) postShow() {
	rows, unavailable, unread := []byte{}, 0, []any{}
	read := func(at archived.Place) []uint32 {
		if r.pictures[at.Name()] == nil {
			unread = append(unread, at.Name())
		}
		return r.pictures[at.Name()]
	}
	for _, row := range r.survey.Show(read) {
		if row.Available {
			rows = fmt.Appendln(rows, row.At.Name(), milliseconds(row.At.Time), row.At.Keyframe, row.Break, row.At.Unseen, row.At.CaughtUp, row.MaybeOffAir, row.AfterEnd)
		} else {
			unavailable++
		}
	}
	coverage, doubt := r.survey.Coverage()
	coverage.ReadAt = time.Now()
	post("checked", object{"unavailable": unavailable, "coverage": coverage.String(), "mayBeShort": doubt != nil, "unread": unread}, rows)
}
