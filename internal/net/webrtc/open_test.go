package webrtc

import (
	"fmt"
	"testing"

	"umbra/internal/net/wire"
	"umbra/lab/knownbug"
	"umbra/lab/standin"
)

func TestADataChannelSendsOnePacketWhereOneFits(t *testing.T) {
	path := &meddler{Conn: dial(t, newProgram(t, "127.0.0.1:0").addr)}
	b := connect(t, path, standin.Channel)
	b.echoes(t, ping)
	full := sealed(wire.MaxDatagram)
	for range 200 {
		b.echoes(t, full, ping, full)
	}
	var split error
	if largest := path.largest.Load(); largest < wire.MaxDatagram {
		split = fmt.Errorf("datagrams of %d bytes came in packets of at most %d", wire.MaxDatagram, largest)
	}
	knownbug.Open(t, "A browser that is fed by data channel gets each full datagram as two packets, even where one would fit.", split)
}
