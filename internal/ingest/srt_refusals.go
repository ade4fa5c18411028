package ingest

// The library turns some callers away before umbra hears of them, and only logs why. The operator is told instead.

import (
	"strings"

	srt "github.com/datarhei/gosrt"
)

const (
	refusalTopic = "handshake:recv:error"
	// oldestSRT is the first version whose handshake can carry a key. The library's live mode needs nothing newer.
	oldestSRT = 0x010300
	// keyedHandshake is the version of that handshake.
	keyedHandshake = 5
	// mostCauseBytes bounds the library's words, which can quote the caller's.
	mostCauseBytes = 200

	srtTooOld = "its SRT is older than version 1.3"
)

// srtCauses gives the operator's words for the library's, by how those begin.
var srtCauses = map[string]string{
	"peer version insufficient":  srtTooOld,
	"invalid type":               srtTooOld,
	"not all required flags":     "it has turned off one of SRT's options tsbpdmode, tlpktdrop and nakreport, or has transtype=file",
	"only live":                  "it has transtype=file, and not transtype=live",
	"MTU is too big":             "its mss is over 1500",
	"incompatible packet filter": "its packet filter cannot be used",
	"unsupported handshake":      "it is not in caller mode",
}

// refusals is a Logger that passes on why a caller was refused.
type refusals struct {
	srt.Logger
	tell func(cause string)
}

func (r refusals) Print(topic string, socket uint32, skip int, text func() string) {
	if topic == refusalTopic {
		r.tell(srtCause(text()))
	}
	r.Logger.Print(topic, socket, skip, text)
}

func srtCause(logged string) string {
	for start, cause := range srtCauses {
		if strings.HasPrefix(logged, start) {
			return cause
		}
	}
	return "its handshake failed (" + strings.ToValidUTF8(logged[:min(len(logged), mostCauseBytes)], "") + ")"
}

// takeOlderCallers lowers the least version, which the library does not let its settings do. It is called before the first Accept2.
func takeOlderCallers(ln srt.Listener) {
	if config := privateField[srt.Config](ln, "config"); config != nil {
		config.MinVersion = oldestSRT
	}
}
