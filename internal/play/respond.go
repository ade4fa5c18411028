package play

// What the responses of the live stream and of the replay share.

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// maxStreams bounds the endless responses, and the playlist requests that wait, at one time.
	maxStreams = 256
	// writeLimit drops a client that takes longer than this over one chunk.
	writeLimit = 30 * time.Second

	noCaching = "no-store"
)

// counted turns clients away beyond maxStreams.
func (h *Hub) counted(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case h.streams <- struct{}{}:
			defer func() { <-h.streams }()
			next(w, r)
		default:
			unavailable(w, fmt.Sprintf("This viewer already serves %d players. Run another.", maxStreams))
		}
	}
}

func unavailable(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, why, http.StatusServiceUnavailable)
}

func setHeaders(w http.ResponseWriter, contentType, caching string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", caching)
}

// parseFileName reads NUMBER.m4s, a segment, or NUMBER.mp4, an initialisation segment.
func parseFileName(name string) (number uint64, isInit, ok bool) {
	digits, ext, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, ext == "mp4", err == nil && (ext == "mp4" || ext == "m4s")
}

// serveSegment answers with a media segment. umbra's pages add "browser=first" to the address of the
// first segment that they load and "browser=next" to the others, so that they can start at a recovery point.
func serveSegment(w http.ResponseWriter, r *http.Request, seg media.Segment, number uint64) {
	serveMP4(w, r, func() ([]byte, error) { return browserMP4(seg, number, r.URL.Query().Get("browser")) })
}

// browserMP4 fits a segment to its place in a browser's decoder, which is "first" or "next". With any other it stays as it is.
func browserMP4(seg media.Segment, number uint64, place string) ([]byte, error) {
	switch place {
	case "first":
		seg.Video = elementary.WithLeadIn(seg.Video)
		fallthrough
	case "next":
		seg.Video = elementary.MarkComplete(seg.Video)
	}
	return seg.MP4(uint32(number))
}

// usesFFmpeg reports whether a player reads HLS with ffmpeg's demuxer, as mpv does too.
func usesFFmpeg(userAgent string) bool {
	return strings.HasPrefix(userAgent, "Lavf") || strings.Contains(userAgent, "mpv")
}

func isVLC(userAgent string) bool { return strings.HasPrefix(userAgent, "VLC") }

// leastHole is the shortest hole between two segments' pictures that is worth closing.
const leastHole = media.Second / 4

// fitted returns a segment as one player needs it, and whether that differs from what others get.
//
// ffmpeg ignores every initialisation segment but the first. With newSound it gets frames that state their format, which others would refuse.
// VLC adds up the pictures' lengths, and ignores where a segment says that it begins. After a hole it would find every picture late.
func fitted(seg media.Segment, userAgent string, newSound bool) (_ media.Segment, differs bool) {
	switch {
	case newSound && usesFFmpeg(userAgent):
		seg.Audio = seg.Settings.Audio.WithHeaders(seg.Audio)
		return seg, true
	case seg.Hole >= leastHole && isVLC(userAgent):
		return seg.WithoutHole(), true
	}
	return seg, false
}

func serveMP4(w http.ResponseWriter, r *http.Request, write func() ([]byte, error)) {
	data, err := write()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	serveBytes(w, r, "video/mp4", noCaching, data)
}

func serveBytes(w http.ResponseWriter, r *http.Request, contentType, caching string, data []byte) {
	setHeaders(w, contentType, caching)
	// net/http lifts the deadline when the response is done.
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeLimit))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}
