package carriers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"umbra/internal/app/launch"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

func TestKeepersOfOneHomeAreOneHostThoughEachIsKnownByAnotherKindOfAddress(t *testing.T) {
	first := fabric.AddressOf(0, 0)
	w := newWorldIn(t, netmodel.Dual, 30, "--advertise", netip.AddrPortFrom(first.IP(), 7400).String(), "--advertise", netip.AddrPortFrom(first.InIPv6(), 7400).String())
	startKeeper := func(name string, families netmodel.Family, sharing netmodel.Sharing) {
		w.startProgram(name, line{uploadMbps: 20, families: families, sharing: sharing}, "keep", w.link.String(), "--keep", "200MB")
	}
	startKeeper("at home with both", netmodel.Dual, netmodel.Sharing{PerAddress: 2, PerLine: 2})
	startKeeper("at home with IPv6", netmodel.IPv6, netmodel.Sharing{PerAddress: 2, PerLine: 2, Member: 1})
	startKeeper("elsewhere", netmodel.Dual, netmodel.Sharing{})
	w.eventually("three keepers to be counted", func() bool {
		origin := w.origin.now().Archive.Origin
		return origin != nil && origin.Takers.Hosts+origin.Takers.SameHost == 3
	})
	made := w.made.Load()
	w.eventually("more chunks", func() bool { return w.made.Load() > made+3 })
	if s := w.origin.now().Archive; s.Origin.Takers.Hosts != 2 || s.Items != 0 {
		t.Fatalf("with keepers in two places, the origin counts %d hosts and has archived %d chunks", s.Origin.Takers.Hosts, s.Items)
	}
	startKeeper("in a third place", netmodel.IPv6, netmodel.Sharing{})
	w.eventually("chunks to be archived", func() bool { return w.origin.now().Archive.Items > 0 })
}

func TestAKeeperWithOnlyIPv4AndOneWithOnlyIPv6AreNotTakenForTwoHosts(t *testing.T) {
	first := fabric.AddressOf(0, 0)
	w := newWorldIn(t, netmodel.Dual, 30, "--advertise", netip.AddrPortFrom(first.IP(), 7400).String(), "--advertise", netip.AddrPortFrom(first.InIPv6(), 7400).String())
	startKeeper := func(name string, families netmodel.Family, sharing netmodel.Sharing) {
		w.startProgram(name, line{uploadMbps: 20, families: families, sharing: sharing}, "keep", w.link.String(), "--keep", "200MB")
	}
	startKeeper("at home with IPv4", netmodel.IPv4, netmodel.Sharing{PerAddress: 2, PerLine: 2})
	startKeeper("at home with IPv6", netmodel.IPv6, netmodel.Sharing{PerAddress: 2, PerLine: 2, Member: 1})
	startKeeper("elsewhere", netmodel.IPv4, netmodel.Sharing{})
	w.eventually("three keepers to be counted", func() bool {
		origin := w.origin.now().Archive.Origin
		return origin != nil && origin.Takers.Hosts+origin.Takers.OneFamily == 3
	})
	made := w.made.Load()
	w.eventually("more chunks", func() bool { return w.made.Load() > made+3 })
	if s := w.origin.now().Archive; s.Origin.Takers.Hosts != 2 || s.Items != 0 {
		t.Fatalf("with keepers in two places, the origin counts %d hosts and has archived %d chunks", s.Origin.Takers.Hosts, s.Items)
	}
	startKeeper("in a third place", netmodel.IPv4, netmodel.Sharing{})
	w.eventually("the waiting chunks to be archived", func() bool { return int64(w.origin.now().Archive.Items) > int64(made)+3 })
	for i := range 4 { // most uploads begin with the keeper that adds no host
		frame := filepath.Join(w.origin.dir, fmt.Sprint("frame", i))
		must(t, os.WriteFile(frame, []byte(frame), 0o600))
		must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
		said := w.origin.command("archive", "add", "--json", "--data", filepath.Join(w.origin.dir, "data"), "--telescope", "east", frame)
		if !bytes.Contains(said, []byte(`"archived"`)) {
			t.Errorf("add says %s", said)
		}
	}
}

// command runs umbra on the peer's host, and returns what it printed.
func (p *peer) command(args ...string) []byte {
	path, err := program()
	must(p.w.t, err)
	var out bytes.Buffer
	cmd := launch.Host{Program: path, ID: p.dir, Home: p.dir, Temp: p.dir}.Command(p.w.ctx, args...)
	cmd.Stdout = &out
	must(p.w.t, p.host.Start(cmd))
	cmd.Wait() // the output shows how it went
	return out.Bytes()
}

// All the addresses are on the origin's host, so that nothing but its address tells where a keeper is.
func TestCopiesInTheOriginsBuildingAreNoneOfTheFive(t *testing.T) {
	const originInside = "192.168.1.1"
	w := newWorld(t, 30, "--advertise", netip.AddrPortFrom(fabric.AddressOf(0, 0).IP(), 7400).String(), "--advertise", originInside+":7400")
	addAddress := func(ip string) {
		addr, err := netlink.ParseAddr(ip + "/32")
		must(t, err)
		must(t, w.origin.host.Do(func() error { return netlink.AddrAdd(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}, addr) }))
	}
	addAddress(originInside)
	startKeepers := func(ips ...string) (keepers []*peer) {
		for _, ip := range ips {
			addAddress(ip)
			p := w.addPeerOn(ip, w.origin.host)
			p.startProgram("keep", w.link.String(), "--keep", "500MB", "--listen", ip+":7500")
			keepers = append(keepers, p)
		}
		return keepers
	}
	outside := startKeepers("100.0.1.1", "100.0.2.1", "100.0.3.1")
	inside := startKeepers("192.168.1.11", "192.168.1.12")
	frame := filepath.Join(w.origin.dir, "frame")
	must(t, os.WriteFile(frame, []byte("light"), 0o600))
	must(t, os.Chtimes(frame, time.Time{}, time.Now().Add(-time.Hour)))
	w.origin.command("archive", "add", "--data", filepath.Join(w.origin.dir, "data"), "--telescope", "east", frame)

	copies := func() int {
		var item struct{ Copies int }
		json.NewDecoder(bytes.NewReader(w.origin.command("archive", "status", w.link.String(), "east/frame", "--json"))).Decode(&item)
		return item.Copies
	}
	holding := func(keepers []*peer) func() bool {
		shelves, _ := filepath.Glob(filepath.Join(outside[0].dir, "data", "archive", "shelves", "*"))
		i := slices.IndexFunc(shelves, func(path string) bool {
			data, _ := os.ReadFile(path)
			return bytes.Contains(data, []byte("light")) && len(data) < 1000
		})
		if i < 0 {
			t.Fatal("the frame was not added")
		}
		return func() bool {
			return !slices.ContainsFunc(keepers, func(p *peer) bool {
				_, err := os.Stat(filepath.Join(p.dir, "data", "archive", "shelves", filepath.Base(shelves[i])))
				return err != nil
			})
		}
	}
	w.eventually("copies in the building", holding(inside))
	later := startKeepers("100.0.4.1", "100.0.5.1")
	w.eventually("more copies outside", holding(later))
	w.eventually("a count of five, and not seven", func() bool { return copies() == 5 })

	for _, p := range slices.Concat(outside, later) {
		must(t, p.signal(syscall.SIGKILL))
	}
	out := t.TempDir()
	w.origin.command("archive", "get", w.link.String(), "east/frame", "--out", out)
	got, err := os.ReadFile(filepath.Join(out, "east", "frame"))
	if string(got) != "light" {
		t.Errorf("with every keeper outside off, get in the building gave %q: %v", got, err)
	}
}
