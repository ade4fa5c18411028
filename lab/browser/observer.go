package browser

import (
	"bufio"
	_ "embed"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/net/websocket"

	"umbra/internal/app/site"
	"umbra/internal/stream/chunk"
)

// keptRecords is how many records may wait for the reader of /played. Further ones are dropped, and show as lost.
const keptRecords = 64

//go:embed observer.js
var script string

// Observer serves a site to one browser, with a script added that reports back. It serves what that reports
// at /status and, to one reader, at /played. The status also has the key "page", with its label, the frames decoded,
// whether it is hidden, and the type of its connection.
type Observer struct {
	http.ServeMux
	records chan record
	status  atomic.Pointer[json.RawMessage]
	changes chan string // for the script
}

type record struct {
	picture chunk.Picture
	whole   []byte
}

// NewObserver returns one for a site.
func NewObserver(files site.Files) *Observer {
	o := &Observer{records: make(chan record, keptRecords), changes: make(chan string, 2)}
	o.status.Store(new(json.RawMessage(`{"state":"joining"}`)))
	o.Handle("/", files.WithScript(script))
	o.Handle("/observe", websocket.Handler(o.observe))
	o.HandleFunc("/played", o.servePlayed)
	o.HandleFunc("/status", o.serveStatus)
	return o
}

// Hide tells the page that it is no longer in view, as soon as it has loaded. It may be called once.
func (o *Observer) Hide() { o.changes <- "hide" }

// LeaveWiFi tells a page that poses as a Phone that it is now on mobile data, if its browser tells such things. It may be called once.
func (o *Observer) LeaveWiFi() { o.changes <- "mobile" }

// observe reads what the script sends: the records of /played, and between them lines that hold a status.
func (o *Observer) observe(page *websocket.Conn) {
	go func() {
		for {
			select {
			case change := <-o.changes:
				io.WriteString(page, change) // if this fails, the page has gone
			case <-page.Request().Context().Done():
				return
			}
		}
	}()
	for in := bufio.NewReader(page); ; {
		text, err := in.ReadBytes('\n')
		var line struct {
			Size    uint32
			Picture chunk.Picture
			Status  *json.RawMessage
		}
		if err != nil || json.Unmarshal(text, &line) != nil {
			return
		}
		if line.Status != nil {
			o.status.Store(line.Status)
			continue
		}
		whole := append(text, make([]byte, min(line.Size, chunk.MaxSize))...)
		if _, err := io.ReadFull(in, whole[len(text):]); err != nil {
			return
		}
		select {
		case o.records <- record{line.Picture, whole}:
		default:
		}
	}
}

func (o *Observer) servePlayed(w http.ResponseWriter, r *http.Request) {
	for out := http.NewResponseController(w); out.Flush() == nil; {
		select {
		case next := <-o.records:
			if next.picture == chunk.Full || r.URL.Query().Get("pictures") == "all" {
				w.Write(next.whole)
			}
		case <-r.Context().Done():
			return
		}
	}
}

func (o *Observer) serveStatus(w http.ResponseWriter, _ *http.Request) {
	w.Write(*o.status.Load())
}

// Scripts for site.Files.WithScript, which take something away from the browser.
const (
	WithoutRTP        = "delete self.RTCRtpScriptTransform"
	WithoutSendingRTP = "delete self.MediaStreamTrackGenerator; delete self.AudioContext"
)
