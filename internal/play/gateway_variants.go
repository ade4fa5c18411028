package play

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/chunk"
)

// The names all begin with "live", so that one rule of a web server passes them on.
const (
	fullVariant  = "live"
	smallVariant = "live-small"
	masterName   = "/live-both.m3u8"
)

// moveUpTitle marks a small segment in whose place a player can take the full one, because that has a keyframe.
const moveUpTitle = "full-keyframe"

// movingUp is the folder in which a page asks for its first full segment after a small one.
const movingUp = "up"

// peakOverRate is how far a segment may exceed its picture's rate, which is the mean over a few seconds.
const peakOverRate = 1.25

// Variants serves a Gateway for each picture, and the master playlist from which a player chooses between them.
// The origin gives a second the same sequence number, count of breaks and timestamps in both.
type Variants struct {
	Gateways [chunk.Pictures]*Gateway
	hasSmall func() bool
}

// NewVariants takes a hub for each picture, which gets all of it through State, Gap and Chunk. hasSmall says whether the broadcast
// has a small picture. Each Gateway must be run.
func NewVariants(full, small *Hub, hasSmall func() bool) *Variants {
	v := &Variants{Gateways: [chunk.Pictures]*Gateway{NewGateway(full), newGateway(small, smallVariant)}, hasSmall: hasSmall}
	v.Gateways[chunk.Small].full = v.Gateways[chunk.Full]
	return v
}

func (v *Variants) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path == masterName && (r.Method == http.MethodGet || r.Method == http.MethodHead):
		v.serveMaster(forAnyPage(w), r)
	case r.URL.Path == "/"+smallVariant+".m3u8" && !v.hasSmall(): // its last state would stand for ever
		unavailable(forAnyPage(w), "This broadcast has no small picture now.")
	case strings.HasPrefix(r.URL.Path, "/"+smallVariant):
		v.Gateways[chunk.Small].ServeHTTP(w, r)
	default:
		v.Gateways[chunk.Full].ServeHTTP(w, r)
	}
}

// serveMaster lists the small picture only if the broadcast has one. Until this gateway can describe
// all that there is, it refuses, so that a cache never keeps a shorter list than another gateway would give.
func (v *Variants) serveMaster(w http.ResponseWriter, r *http.Request) {
	text := playlistStart + "#EXT-X-VERSION:7\n"
	for picture := range chunk.Pictures {
		if picture == chunk.Small && !v.hasSmall() {
			continue
		}
		files := v.Gateways[picture].current.Load().files
		if len(files) == 0 {
			unavailable(w, fmt.Sprintf("This gateway does not have the %s picture yet.", picture))
			return
		}
		text += files[len(files)-1].streamTag() + v.Gateways[picture].name + ".m3u8\n"
	}
	serveBytes(w, r, playlistType, playlistCaching, []byte(text))
}

// streamTag describes a variant whose segments are like this one.
func (f *gatewayFile) streamTag() string {
	var sps h264.SPS
	sps.Unmarshal(f.segment.Settings.SPS) // it was read when the file was made
	return fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS=%q,RESOLUTION=%dx%d\n",
		f.rate.Times(peakOverRate), f.rate, f.segment.Settings.Codecs(), sps.Width(), sps.Height())
}

func (g *Gateway) hasKeyframe(seq uint64) bool {
	return slices.ContainsFunc(g.current.Load().files, func(f *gatewayFile) bool { return f.seq == seq && f.keyframe })
}

// withKeyframeBefore returns the last file for a browser. If its keyframe is in the file before, that comes first.
func withKeyframeBefore(files []*gatewayFile) (data []byte, err error) {
	first := len(files) - 1
	if first > 0 && !files[first].keyframe && files[first-1].keyframe {
		first--
	}
	for _, f := range files[first:] {
		part, err := browserMP4(*f.segment, f.seq, "next")
		if err != nil {
			return nil, err
		}
		data = append(data, part...)
	}
	return data, nil
}
