package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"umbra/internal/app/fleet"
	"umbra/internal/app/peer"
	"umbra/internal/app/shelter"
	"umbra/internal/base/health"
	"umbra/internal/net/identity"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
)

// Status is the body of /status. Anyone who can reach the port may read it, so
// it holds no secret. docs/http.md explains each key.
type Status struct {
	Role    string `json:"role"`
	Version string `json:"version"`
	Link    string `json:"link"`

	State        playout.State  `json:"state"`
	LagS         float64        `json:"lag_s"`
	LagMarginS   float64        `json:"lag_margin_s,omitzero"`
	OriginTimeMS int64          `json:"origin_time_ms,omitzero"`
	Played       uint64         `json:"played"`
	WaitS        float64        `json:"wait_s"`
	WaitingFor   tree.WaitCause `json:"waiting_for,omitempty"`
	UnansweredS  float64        `json:"unanswered_s"`
	NoKeepers    bool           `json:"no_keepers,omitempty"`

	Peer        identity.Name `json:"peer"`
	Parent      string        `json:"parent"`
	AlsoFrom    []string      `json:"also_from,omitempty"`
	SmallParent string        `json:"small_parent,omitempty"`
	Past        Past          `json:"past,omitzero"`
	Standby     string        `json:"standby"`
	Depth       int           `json:"depth"`
	Children    []Child       `json:"children"`
	Subtree     Subtree       `json:"subtree"`
	Audience    int           `json:"audience"`
	Tight       bool          `json:"tight"`

	Listen        string  `json:"listen"`
	Addr          string  `json:"addr"`
	Reach         string  `json:"reach"`
	UploadMbps    float64 `json:"upload_mbps"`
	MaxUploadMbps float64 `json:"max_upload_mbps"`
	SpareMbps     float64 `json:"spare_mbps"`
	StreamMbps    float64 `json:"stream_mbps"`
	Slots         int     `json:"slots"`
	Lanes         int     `json:"lanes"`

	Counters  Counters           `json:"counters"`
	Datagrams transport.Counters `json:"datagrams"`

	CanControl bool             `json:"can_control"`
	TokenHeld  bool             `json:"token_held,omitzero"`
	Warnings   []health.Warning `json:"warnings"`

	// Each of these is present only on the roles that have it.
	Showing      *Showing        `json:"showing,omitempty"`
	Indoors      Indoors         `json:"indoors,omitzero"`
	Origin       *Origin         `json:"origin,omitempty"`
	Backup       *Backup         `json:"backup,omitempty"`
	Directing    *Directing      `json:"directing,omitempty"`
	SmallPicture *SmallPicture   `json:"small_picture,omitempty"`
	Fleet        *fleet.Status   `json:"fleet,omitempty"`
	Shelter      *shelter.Status `json:"shelter,omitempty"`
	// Programme is what the operator tells the audience.
	Programme  json.RawMessage `json:"programme,omitempty"`
	Telescopes any             `json:"telescopes,omitempty"`
	Senders    any             `json:"senders,omitempty"`
	Encoder    any             `json:"encoder,omitempty"`
	Player     any             `json:"player,omitempty"`
	Archive    any             `json:"archive,omitempty"`
	Traffic    *Traffic        `json:"traffic,omitempty"`
}

// Showing is what is on a viewer's screen. The rest of its status speaks of the full picture.
type Showing struct {
	Picture      chunk.Picture   `json:"picture"`
	Why          pictures.Reason `json:"why,omitempty"`
	State        playout.State   `json:"state"`
	LagS         float64         `json:"lag_s"`
	SmallOffered bool            `json:"small_offered"`
	SavesData    bool            `json:"saves_data"`
}

func showingOf(s pictures.Showing) *Showing {
	return &Showing{s.Picture, s.Why, s.State, s.Lag.Seconds(), s.Offered, s.SavesData}
}

// Past is a tree.PastStatus.
type Past struct {
	Parent   string `json:"parent"`
	Children int    `json:"children"`
	Lent     bool   `json:"lent"`
}

// Indoors is what a viewer shares with other screens on its local network.
type Indoors struct {
	Screens   int  `json:"screens"`
	Fed       bool `json:"fed"`
	Feeds     int  `json:"feeds"`
	Unreached bool `json:"unreached"`
	Crowded   bool `json:"crowded"`
	NoRelay   bool `json:"no_relay"`
}

// Traffic is what a volunteer has sent and received in this calendar month, and the cap on that, or 0.
type Traffic struct {
	MonthBytes      int64 `json:"month_bytes"`
	MonthlyCapBytes int64 `json:"monthly_cap_bytes"`
	// Uncertain says that MonthBytes may be wrong, since the clock was wrong or the saved count damaged.
	Uncertain bool `json:"uncertain"`
}

// Child describes one child.
type Child struct {
	Peer       identity.Name `json:"peer"`
	Size       int           `json:"size"`
	Slots      int           `json:"slots"`
	UploadMbps float64       `json:"upload_mbps"`
	RTTMS      float64       `json:"rtt_ms"`

	// Only an origin gives these. They are the child's own word.
	Subtree Subtree `json:"subtree,omitzero"`
	Relays  []Relay `json:"relays,omitempty"`
}

// Relay is a peer below a child that its summary names: the heaviest at its depth, or the strongest.
type Relay struct {
	Route      []int   `json:"route"` // the seat at each hop down from the child
	Size       uint32  `json:"size"`
	UploadMbps float64 `json:"upload_mbps"`
}

// Subtree is this peer and all below it. An origin does not count itself.
type Subtree struct {
	Size      uint32  `json:"size"`
	Slots     uint32  `json:"slots"`
	SafeSlots uint32  `json:"safe_slots"`
	Behind    uint32  `json:"behind"`
	MeanDepth float64 `json:"mean_depth"`
	MaxDepth  uint8   `json:"max_depth"`
	MeanLagS  float64 `json:"mean_lag_s"`
	MaxLagS   float64 `json:"max_lag_s"`
}

// Origin is what only the origin knows.
type Origin struct {
	Run           string           `json:"run"`
	*Audience                      // left out while it is not known
	Spare         int              `json:"spare"`
	DroppedChunks int              `json:"dropped_chunks"`
	Jumps         int              `json:"jumps"`
	OwedS         uint64           `json:"owed_s"` // seconds of the show, summed over the audience
	LostS         uint64           `json:"lost_s"`
	SmallS        uint64           `json:"small_s"` // the part of LostS that was played in the small picture
	Posting       bool             `json:"posting"` // a POST /source is on air
	Pair          *tree.PairStatus `json:"-"`       // what Status.Backup is made from
}

// Counters is tree.Counters with JSON names.
type Counters struct {
	Refusals    int `json:"refusals"`
	Moves       int `json:"moves"`
	Rescues     int `json:"rescues"`
	Climbs      int `json:"climbs"`
	Displaced   int `json:"displaced"`
	Alarms      int `json:"alarms"`
	FalseAlarms int `json:"false_alarms"`
	Asks        int `json:"asks"`
	Forged      int `json:"forged"`
	Repairs     int `json:"repairs"`
	Congestions int `json:"congestions"`
	Shortages   int `json:"shortages"`
	Chunks      int `json:"chunks"`
	Gaps        int `json:"gaps"`
	Skips       int `json:"skips"`
	SentBytes   int `json:"sent_bytes"`
}

// StatusOf fills in the keys that come from the peer.
func StatusOf(p peer.Status) Status {
	c := p.Counters
	s := Status{
		State:        p.State,
		LagS:         p.Lag.Seconds(),
		LagMarginS:   p.LagMargin.Seconds(),
		OriginTimeMS: time.Duration(p.OriginNow).Milliseconds(),
		Played:       p.Played,
		WaitS:        p.Wait.Seconds(),
		WaitingFor:   p.WaitingFor,
		UnansweredS:  p.Unanswered.Seconds(),
		NoKeepers:    p.NoKeepers,
		Peer:         p.Peer.Name,
		Parent:       nameOf(p.Parent),
		AlsoFrom:     namesOf(p.AlsoFrom),
		SmallParent:  nameOf(p.SmallParent),
		Indoors:      Indoors{p.Indoors.Screens, p.Indoors.Fed, p.Indoors.Children, p.Indoors.Unreached, p.Indoors.Crowded, p.Indoors.NoRelay},
		Past:         Past{nameOf(p.Past.Parent), p.Past.Children, p.Past.Lent},
		Standby:      nameOf(p.Standby),
		Depth:        p.Depth,
		Children:     make([]Child, len(p.Children)),
		Subtree:      subtreeOf(p.Subtree),
		Audience:     p.Audience,
		Tight:        p.Tight,
		Reach:        p.Reach.String(),
		UploadMbps:   p.Upload.InMbps(),
		SpareMbps:    p.Spare.InMbps(),
		StreamMbps:   p.Rate.InMbps(),
		Slots:        p.Slots,
		Lanes:        p.Lanes,
		Datagrams:    p.Datagrams,
		Counters: Counters{
			Refusals: c.Refusals, Moves: c.Moves, Rescues: c.Rescues, Climbs: c.Climbs, Displaced: c.Displaced,
			Alarms: c.Alarms, FalseAlarms: c.FalseAlarms, Asks: c.Asks, Forged: c.Forged, Repairs: c.Repairs,
			Congestions: c.Congestions, Shortages: c.Shortages, Chunks: c.Chunks, Gaps: c.Gaps, Skips: c.Skips, SentBytes: c.SentBytes,
		},
	}
	if p.Showing.State != "" { // an origin has no screen
		s.Showing = showingOf(p.Showing)
	}
	if notes := tree.Programme(p.Notes, p.EndUnsure); json.Valid(notes) {
		s.Programme = notes
	}
	if p.Addr.IsValid() {
		s.Addr = p.Addr.String()
	}
	for i, c := range p.Children {
		summary := cmp.Or(c.Summary, &wire.Summary{})
		s.Children[i] = Child{c.Peer.Name, c.Size, c.Slots, c.Upload.InMbps(), c.RTT.Seconds() * 1000, subtreeOf(summary.Totals), relaysOf(summary.Climbers)}
	}
	if o := p.Origin; o.Run != 0 {
		s.Origin = &Origin{Run: fmt.Sprintf("%08x%08x", o.Epoch, uint32(o.Run)), Pair: o.Pair, Audience: audienceOf(p.Status), Spare: o.Spare, DroppedChunks: o.DroppedChunks, Jumps: o.Jumps}
		s.Origin.OwedS, s.Origin.LostS, s.Origin.SmallS = o.Quality.Total.Owed, o.Quality.Total.Lost, o.Quality.Total.Small
		if !o.Reached {
			s.Reach = "unknown"
		}
	}
	return s
}

func relaysOf(climbers []wire.Climber) (relays []Relay) {
	for _, c := range climbers {
		r := Relay{Size: c.Rank.Size, UploadMbps: c.Rank.Upload.InMbps()}
		for route := c.Route; route != 0; {
			var seat uint16
			seat, route = route.Next()
			r.Route = append(r.Route, int(seat))
		}
		if len(r.Route) > 0 { // otherwise it is the child itself
			relays = append(relays, r)
		}
	}
	return relays
}

func nameOf(id identity.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

func subtreeOf(t wire.Totals) Subtree {
	peers := float64(max(t.Size, 1))
	return Subtree{
		Size: t.Size, Slots: t.Slots, SafeSlots: t.Safe, Behind: t.Behind,
		MeanDepth: float64(t.Depths) / peers, MaxDepth: t.MaxDepth,
		MeanLagS: t.LagSum.Seconds() / peers, MaxLagS: t.MaxLag.Seconds(),
	}
}

func namesOf(ids []identity.ID) (names []string) {
	for _, id := range ids {
		names = append(names, nameOf(id))
	}
	return names
}
