package origin

import (
	"errors"
	"net/netip"
	"testing"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

func TestARaiseAsksFirstIfSomeViewersCannotReachTheRoom(t *testing.T) {
	var s peer.Status
	s.Origin = tree.OriginStatus{People: &wire.People{Watching: 16}, Spare: 140}
	for _, onTCP := range []uint32{0, 6} {
		var places wire.ByClass[wire.ClassTotals]
		places[wire.OverIPv4] = wire.ClassTotals{Viewers: 16 - onTCP, Fed: 16, Room: 140}
		places[wire.StrictIPv4] = wire.ClassTotals{Viewers: onTCP, Fed: 8, Room: 1}
		if err := checkRaise(s, places, unit.Mbps, 2*unit.Mbps, false); errors.As(err, new(httpapi.Unconfirmed)) != (onTCP > 0) {
			t.Errorf("with %d viewers that only the origin can feed: %v", onTCP, err)
		}
	}
}

func TestABackupIsReadyOnlyIfItsUploadCarriesTheRate(t *testing.T) {
	other := &tree.OtherOrigin{Addr: netip.MustParseAddrPort("203.0.113.2:7400"), Present: true, HasSource: true, LinksBoth: true}
	o := &origin{Daemon: new(daemon.Daemon)}
	o.resolved.Store(&[]netip.AddrPort{other.Addr})
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	o.director, err = director.Open(director.Config{Dir: dir, Flags: director.Flags{Rate: 8 * unit.Mbps}})
	if err != nil {
		t.Fatal(err)
	}
	for upload, ready := range map[unit.Rate]bool{5 * unit.Mbps: false, 10 * unit.Mbps: true} {
		for _, acting := range []bool{true, false} {
			if o.cfg.Upload, other.Upload = upload, 60*unit.Mbps; acting {
				o.cfg.Upload, other.Upload = other.Upload, o.cfg.Upload
			}
			if got := o.pairReport(&tree.PairStatus{Acting: acting, HasSource: true, InStep: true, Other: other}, true); got.Ready != ready {
				t.Errorf("with %v Mbps of upload for 8, the card is %+v", upload.InMbps(), got)
			}
		}
	}
}
