package carriers

import (
	"net/netip"
	"testing"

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
