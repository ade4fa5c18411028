package play

import (
	"bytes"
	"fmt"
	"net/http"
	"time"
)

// startInside keeps rounding from moving a start into the segment before.
const startInside = 50 * time.Millisecond

// playlist is an HLS media playlist. It is written here because gohlslib's allows only one
// EXT-X-MAP, and the settings may change from one segment to the next.
//
// Lost chunks are left out and followed by EXT-X-DISCONTINUITY. That is the only marking that
// hls.js, VLC and mpv all play through: VLC sticks on EXT-X-GAP and on a 404.
type playlist struct {
	number   uint64 // of the first item
	breaks   uint64 // discontinuities before the first item's own
	live     bool
	blocking bool // a reload may name the segment that it waits for
	ended    bool
	items    []item
	// leastTarget raises the target duration.
	leastTarget time.Duration
	// late says that the next segment is overdue.
	late bool
}

type item struct {
	uri, initURI string
	title        string
	isBreak      bool
	isStart      bool      // a new player should start here
	time         time.Time // of its first byte, on the origin's clock; the page measures lag from it
	length       time.Duration
}

const playlistType, playlistStart = "application/vnd.apple.mpegurl", "#EXTM3U\n"

// lateComment is for the user of ffmpeg 6, which prints it. Behind a cache, nothing can keep that version from exiting with 0 as if the show were over.
const lateComment = "# The show has not ended, and its next segment is late. If ffmpeg quits now, run it again with -max_reload 1000.\n"

func (p playlist) serve(w http.ResponseWriter, r *http.Request) {
	serveBytes(w, r, playlistType, noCaching, p.text())
}

func (p playlist) text() []byte {
	target := max(liveTarget, p.leastTarget) // a viewer's live items never exceed it
	var elapsed time.Duration
	startTag := ""
	for _, it := range p.items {
		if it.isStart {
			startTag = fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f\n", (elapsed + startInside).Seconds())
		}
		elapsed += it.length
		target = max(target, it.length.Round(time.Second))
	}
	var b bytes.Buffer
	fmt.Fprintf(&b, playlistStart+"#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%d\n", target/time.Second)
	if p.late {
		b.WriteString(lateComment)
	}
	if p.blocking {
		b.WriteString("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n")
	}
	if p.live {
		b.WriteString(startTag)
	} else {
		b.WriteString("#EXT-X-PLAYLIST-TYPE:VOD\n")
	}
	fmt.Fprintf(&b, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", p.number, p.breaks)
	initURI := ""
	for _, it := range p.items {
		if it.isBreak {
			b.WriteString("#EXT-X-DISCONTINUITY\n")
		}
		if it.initURI != initURI {
			initURI = it.initURI
			fmt.Fprintf(&b, "#EXT-X-MAP:URI=%q\n", initURI)
		}
		fmt.Fprintf(&b, "#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:%.5f,%s\n%s\n",
			it.time.UTC().Format("2006-01-02T15:04:05.000Z"), it.length.Seconds(), it.title, it.uri)
	}
	if p.ended {
		b.WriteString("#EXT-X-ENDLIST\n")
	}
	return b.Bytes()
}
