package ingest

import (
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

func TestASecondPublishOnOneConnectionNeedsTheSameKey(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		inServer, again string
		refused         bool
	}{
		"the same key":                 {"", "east", false},
		"the key in the server's part": {"east", "", false},
		"another telescope's":          {"", "west", true},
		"both":                         {"east", "west", true},
		"none":                         {"", "", true},
	} {
		r := newRig(t)
		r.AddTelescope("east")
		r.AddTelescope("west")
		keys := map[string]string{"": "stream", "east": r.Key("east"), "west": r.Key("west")}
		m := &rtmpPacker{Rand: rand.New(rand.NewPCG(1, 1)), out: append([]byte{3}, make([]byte, 2*1536)...), chunkSize: 128, last: map[int]sentHeader{}}
		for _, command := range []amf0.Data{
			{"connect", 1.0, amf0.Object{{Key: "app", Value: "live/" + keys[tc.inServer]}}},
			{"publish", 2.0, nil, keys["east"]}, {"deleteStream", 3.0, nil, 1.0}, {"publish", 4.0, nil, keys[tc.again]},
		} {
			body, _ := command.Marshal()
			m.send(3, rtmpMessage{20, 0, body})
		}
		conn, err := net.Dial("tcp", r.listenRTMP())
		if err != nil {
			t.Fatal(err)
		}
		conn.Write(m.out)
		conn.(*net.TCPConn).CloseWrite()
		replies, _ := io.ReadAll(conn)
		conn.Close()
		r.untilLeft(1)
		if told := strings.Contains(string(replies), "with another key"); told != tc.refused || strings.Contains(r.logged(), "with another key") != tc.refused {
			t.Errorf("%s: whether the encoder is told of a refusal is %v; log:\n%s", name, told, r.logged())
		}
	}
}
