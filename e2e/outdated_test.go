package e2e

import (
	"net"
	"strings"
	"testing"

	"umbra/internal/net/wire"
)

// The line between the two rewrites the version in the viewer's questions.
func TestAProgramOfAnotherVersionIsNamedAndToldToUpgrade(t *testing.T) {
	t.Parallel()
	near, err := net.ListenPacket("udp", anyPort)
	must(t, err)
	defer near.Close()
	origin := startOrigin(t, "--advertise", near.LocalAddr().String())
	far, err := net.Dial("udp", origin.listenAddress())
	must(t, err)
	defer far.Close()
	const kindAt, versionAt = 0, 1
	ask := (&wire.Packet{Msg: &wire.Ask{}}).Append(nil)[kindAt]
	go func() {
		packet := make([]byte, wire.MaxDatagram)
		for n, viewer, err := near.ReadFrom(packet); err == nil; n, viewer, err = near.ReadFrom(packet) {
			if packet[kindAt] == ask {
				packet[versionAt] = wire.Version + 1
				far.Write(packet[:n])
				n, _ = far.Read(packet)
				near.WriteTo(packet[:n], viewer)
			}
		}
	}()
	keeper := startKeeper(t, origin.Link)
	eventually(t, "the keeper to be told", func() bool { return keeper.warns("outdated") && strings.Contains(keeper.stderr.String(), "Upgrade") })
	openPage(t, origin.HTTP).waitText("warnings", far.LocalAddr().String())
}
