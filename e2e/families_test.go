package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/base/lacking"
	"umbra/internal/net/invite"
	"umbra/lab/knownbug"
)

func needIPv6(t *testing.T) {
	t.Helper()
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		lacking.Skip(t, "this machine has no IPv6: %v", err)
	}
	probe.Close()
}

// inBothFamilies starts an origin with both kinds of address and three keepers that listen there, and adds a file of three pieces.
// fetch gets the file through a new viewer, and fails unless it is whole.
func inBothFamilies(t *testing.T, keepersListen string) (origin *node, keepers []*node, fetch func(link, listen string) error) {
	needIPv6(t)
	_, port, _ := net.SplitHostPort(ownPort(t))
	origin = startOrigin(t, "--listen", ":"+port, "--advertise", "127.0.0.1:"+port, "--advertise", "[::1]:"+port)
	for range 3 {
		keepers = append(keepers, startKeeper(t, origin.Link, "--listen", keepersListen))
	}
	frame, content := filepath.Join(t.TempDir(), "frame"), incompressible(600_000)
	writeOld(t, frame, content)
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	return origin, keepers, func(link, listen string) error {
		response, err := http.Get(startViewer(t, link, "--listen", listen).HTTP + "/archive/files/east/frame")
		must(t, err)
		defer response.Body.Close()
		if got, _ := io.ReadAll(response.Body); !bytes.Equal(got, content) {
			return fmt.Errorf("from %s, the answer is %d %.150q", listen, response.StatusCode, got)
		}
		return nil
	}
}

const anyIPv6Port = "[::1]:0"

func TestAFileIsFetchedFromAnotherAddressFamilyThanItsHolders(t *testing.T) {
	t.Parallel()
	for holders, user := range map[string]string{anyIPv6Port: anyPort, anyPort: anyIPv6Port} {
		t.Run(holders, func(t *testing.T) {
			t.Parallel()
			origin, keepers, fetch := inBothFamilies(t, holders)
			must(t, fetch(origin.Link, holders))
			keepers[0].kill()
			must(t, fetch(origin.Link, user))
		})
	}
}

func TestAFileIsFetchedFromAnotherAddressFamilyThoughARetiredHolderAnswers(t *testing.T) {
	t.Parallel()
	origin, first, fetch := inBothFamilies(t, ":0")
	for range 3 {
		startKeeper(t, origin.Link, "--listen", anyIPv6Port)
	}
	for _, k := range first {
		postBody(t, k, "/control/retire", "{}")
	}
	for _, k := range first {
		eventually(t, "a first holder to retire", func() bool { return k.keeping().Keeper.Retired })
	}
	eventually(t, "the file, once the new holders are known", func() bool { return fetch(origin.Link, anyPort) == nil })
}

func TestKeepersWithBothAddressFamiliesServeBothWithoutTheOrigin(t *testing.T) {
	t.Parallel()
	origin, _, fetch := inBothFamilies(t, ":0")
	eventually(t, "the link to name each keeper in both families", func() bool {
		link, _ := invite.Parse(origin.keeping().Link)
		return len(link.Keepers) == 6
	})
	link := origin.keeping().Link
	origin.kill()
	must(t, errors.Join(fetch(link, anyPort), fetch(link, anyIPv6Port)))
}

func TestOneKeepersIPv6AddressLeadsToAllWithoutTheOrigin(t *testing.T) {
	t.Parallel()
	origin, keepers, _ := inBothFamilies(t, ":0")
	eventually(t, "a keeper to know the others", func() bool { return keepers[0].keeping().Keepers == 3 })
	link, err := invite.Parse(origin.Link)
	must(t, err)
	_, port, _ := net.SplitHostPort(keepers[0].Listen)
	link.Keepers = []invite.Address{invite.AddressOf(netip.MustParseAddrPort("[::1]:" + port))}
	origin.kill()
	archiveCommand(t, 0, "verify", link.String(), "east/frame", "--listen", anyIPv6Port)
	archiveCommand(t, 0, "get", link.String(), "east/frame", "--listen", anyIPv6Port, "--out", t.TempDir())
}

func TestAKeeperWithOnlyIPv6RetiresAmongKeepersWithBothFamilies(t *testing.T) {
	t.Parallel()
	origin, _, _ := inBothFamilies(t, ":0")
	k := startKeeper(t, origin.Link, "--listen", anyIPv6Port)
	eventually(t, "the keeper to be given a copy", func() bool { return k.keeping().Keeper.Shelves > 0 })
	postBody(t, k, "/control/retire", "{}")
	eventually(t, "the keeper to retire", func() bool { return k.keeping().Keeper.Retired })
}

func TestAStationWithOnlyIPv6AddsToKeepersWithBothFamilies(t *testing.T) {
	t.Parallel()
	origin, _, _ := inBothFamilies(t, ":0")
	archiveCommand(t, 0, "verify", origin.Link, "east/frame", "--listen", anyIPv6Port)
	station, frame := filepath.Join(t.TempDir(), "station"), filepath.Join(t.TempDir(), "frame")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "west", "--out", station).Run())
	writeOld(t, frame, incompressible(600_000))
	archiveCommand(t, 0, "add", "--station", station, "--listen", anyIPv6Port, frame)
	archiveCommand(t, 0, "verify", origin.Link, "west/frame")
}

func TestCopiesAreCountedFromAnotherAddressFamilyThanTheirHolders(t *testing.T) {
	t.Parallel()
	origin, _, _ := inBothFamilies(t, anyPort)
	archiveCommand(t, 0, "verify", origin.Link, "east/frame", "--listen", anyPort)
	archiveCommand(t, 0, "verify", origin.Link, "east/frame", "--listen", anyIPv6Port)
}

func TestAStationAddsToKeepersOfAnotherAddressFamily(t *testing.T) {
	t.Parallel()
	origin, _, _ := inBothFamilies(t, anyPort)
	station, frame := filepath.Join(t.TempDir(), "station"), filepath.Join(t.TempDir(), "frame")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "west", "--out", station).Run())
	writeOld(t, frame, []byte("corona"))
	add := start(t, umbra(t, "archive", "add", "--json", "--station", station, "--listen", anyIPv6Port, frame))
	said := func(words string) bool { return strings.Contains(add.stdout.String(), words) }
	eventually(t, "the station to succeed, or to find no host", func() bool { return said(`"archived"`) || said("0 of the 3 hosts") })
	var seen error
	if !said(`"archived"`) {
		seen = errors.New("it reaches no keeper")
	}
	knownbug.Open(t, "With only IPv4 or only IPv6, `add` and `--retire` cannot use keepers that are open only in the other family.", seen)
}

func TestAKeeperWithBothAddressFamiliesPassesAFileOn(t *testing.T) {
	t.Parallel()
	origin, _, _ := inBothFamilies(t, anyIPv6Port)
	frame, content := filepath.Join(t.TempDir(), "large"), incompressible(3_000_000) // more than the bridge has room for
	writeOld(t, frame, content)
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	bridge := startKeeper(t, origin.Link, "--listen", ":0", "--keep", "2MB")
	eventually(t, "the bridge to know the holders", func() bool { return bridge.keeping().Keepers >= 3 })
	link, err := invite.Parse(origin.Link)
	must(t, err)
	_, port, _ := net.SplitHostPort(bridge.Listen)
	link.Keepers = []invite.Address{invite.AddressOf(netip.MustParseAddrPort("127.0.0.1:" + port))}
	origin.kill()
	response, err := http.Get(fmt.Sprintf("%s/archive/file/%x/east/large", startViewer(t, link.String()).HTTP, sha256.Sum256(content)))
	must(t, err)
	defer response.Body.Close()
	if got, _ := io.ReadAll(response.Body); !bytes.Equal(got, content) {
		t.Errorf("the answer is %d %.150q", response.StatusCode, got)
	}
}
