//go:build js

package main

import (
	"runtime"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
)

// postStatus sends the page those keys of a program's /status that mean something in a browser.
func (n *node) postStatus(now unit.Instant) {
	s, links := n.viewer.Status(now), n.carrier.Status()
	children := make([]any, len(s.Children))
	for i, c := range s.Children {
		children[i] = object{"peer": nameOf(c.Peer), "size": c.Size}
	}
	keepers := make([]any, len(s.Keepers))
	for i, addr := range s.Keepers {
		keepers[i] = addr.String()
	}
	alsoFrom := make([]any, len(s.AlsoFrom))
	for i, id := range s.AlsoFrom {
		alsoFrom[i] = nameOf(id)
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	c, shown := s.Counters, &n.output.chooser
	status := object{
		"state": string(s.State), "lag_s": s.Lag.Seconds(), "wait_s": s.Wait.Seconds(), "unanswered_s": s.Unanswered.Seconds(),
		"peer": nameOf(s.Peer), "parent": nameOf(s.Parent), "small_parent": nameOf(n.viewer.SmallParent()), "also_from": alsoFrom, "standby": nameOf(s.Standby), "depth": s.Depth, "children": children,
		"past":    object{"parent": nameOf(s.Past.Parent), "children": s.Past.Children, "lent": s.Past.Lent},
		"subtree": object{"size": s.Subtree.Size}, "audience": s.Audience, "keepers": keepers, "no_keepers": s.NoKeepers,
		"upload_mbps": s.Upload.InMbps(), "stream_mbps": s.Rate.InMbps(), "slots": s.Slots,
		"counters": object{
			"chunks": c.Chunks, "gaps": c.Gaps, "skips": c.Skips, "forged": c.Forged, "refusals": c.Refusals, "moves": c.Moves,
			"alarms": c.Alarms, "false_alarms": c.FalseAlarms, "congestions": c.Congestions, "shortages": c.Shortages, "sent_bytes": c.SentBytes,
		},
		"player":   object{"chunks": shown.Chunks, "skips": shown.Skips, "chunk_interval_s": shown.Interval.Seconds()},
		"relaying": n.relaying.status(n.viewer),
		"showing":  showingOf(n.line.explain(n.viewer.Showing(now))),
		"memory":   object{"heap_bytes": heap.HeapAlloc, "webassembly_bytes": worker.Get("memory").Get("buffer").Get("byteLength")},
		"notes":    string(tree.Programme(s.Notes, s.EndUnsure)), "can_relay": n.carrier.CanRelay(), "over_tcp": links.TCP, "links": links.Links, "reach": s.Reach.String(),
	}
	if in := s.Indoors; in != (tree.IndoorsStatus{}) {
		status["indoors"] = object{"screens": in.Screens, "fed": in.Fed, "feeds": in.Children, "unreached": in.Unreached, "crowded": in.Crowded, "no_relay": in.NoRelay}
	}
	if s.OriginNow != 0 {
		status["origin_time_ms"] = milliseconds(s.OriginNow)
	}
	if s.WaitingFor != "" {
		status["waiting_for"] = string(s.WaitingFor)
	}
	post("status", object{"status": status}, nil)
}

func showingOf(s pictures.Showing) object {
	showing := object{"picture": s.Picture.String(), "state": string(s.State), "lag_s": s.Lag.Seconds(), "small_offered": s.Offered, "saves_data": s.SavesData}
	if s.Why != "" {
		showing["why"] = string(s.Why)
	}
	return showing
}

func nameOf(id identity.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

func milliseconds(t unit.Instant) int64 { return time.Duration(t).Milliseconds() }
