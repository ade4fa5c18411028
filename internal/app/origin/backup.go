package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/net/forward"
	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// checkBackupKey makes sure that a backup's folder has the key of the broadcast that it is to back up. It must not make a new one.
func checkBackupKey(folder string, link *invite.Link) error {
	if len(link.Origins) == 0 {
		return errors.New("--backup needs the link that the first origin prints, which names its address")
	}
	key, err := datadir.ReadKey(folder, datadir.OriginKey)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("a backup needs the broadcast's key: copy %s from the first origin's data folder into %s", datadir.OriginKey, folder)
	case err == nil && !key.Public().Equal(link.Key):
		return fmt.Errorf("the %s in %s belongs to another broadcast than the link given to --backup", datadir.OriginKey, folder)
	}
	return err
}

// leaveOutPrivate takes a backup's private addresses out of its link if the broadcast is public. Nobody could use them, and they would make
// the broadcast a private one for all who have that link. The first origin sees the router's address, and tells viewers of that.
func (o *origin) leaveOutPrivate() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	isPrivate := func(a netip.AddrPort) bool { return wire.ScopeOf(a.Addr()) != wire.Public }
	if first, _ := invite.Resolve(ctx, o.cfg.Backup.Origins); slices.ContainsFunc(first, isPrivate) {
		return
	}
	o.Health.Clear(localLink.Code)
	o.Link.Origins = slices.DeleteFunc(o.Link.Origins, func(a invite.Address) bool {
		ip, _ := netip.ParseAddr(a.Host) // it is the socket's
		addr := netip.AddrPortFrom(ip, a.Port)
		if isPrivate(addr) {
			o.privateAddr = cmp.Or(o.privateAddr, addr)
		}
		return isPrivate(addr)
	})
}

// joinLinks makes a backup's link: the first origin's, with the backup's own addresses after those that it names.
func (o *origin) joinLinks() error {
	own, first := o.Link, *o.cfg.Backup
	o.Link = first
	o.Link.Origins, o.Link.Entries = withNew(first.Origins, own.Origins), withNew(first.Entries, own.Entries)
	if len(o.Link.Origins) > invite.MaxOrigins || len(o.Link.Entries) > invite.MaxEntries {
		return fmt.Errorf("the two origins together have more than %d addresses or %d entry peers: give fewer with --advertise and --entry", invite.MaxOrigins, invite.MaxEntries)
	}
	return nil
}

func withNew(list, more []invite.Address) []invite.Address {
	return slices.Concat(list, slices.DeleteFunc(slices.Clone(more), func(a invite.Address) bool { return slices.Contains(list, a) }))
}

// ownAddr returns this origin's first address, or zero. A backup's is the first that it adds to the link, if it adds any.
func (o *origin) ownAddr(ctx context.Context) netip.AddrPort {
	own := o.Link.Origins
	if o.privateAddr.IsValid() {
		return o.privateAddr
	} else if o.hidden() {
		own = forward.SeatOf(o.isBackup).Doors(o.behind)
	} else if o.cfg.Backup != nil {
		own = own[len(o.cfg.Backup.Origins):]
	}
	if addrs, _ := invite.Resolve(ctx, own[:min(1, len(own))]); len(addrs) > 0 {
		return o.shelter.Aliases(addrs)[0]
	}
	return netip.AddrPort{}
}

const (
	// A new origin has settleBackup to find the other, and two sources have that long to fall into step, before a warning says that they have not.
	settleBackup = 5 * time.Second
	// tookOverFor is how long the console says that this origin has taken over.
	tookOverFor = 10 * time.Minute
)

// changeDuty is failover.BroadcasterConfig.OnDuty.
func (o *origin) changeDuty(acting bool, why failover.Cause) {
	o.keep.SetActing(acting)
	o.Health.Clear("took-over")
	o.showSwitches(acting)
	if !acting {
		o.gaveWay = time.Now()
		o.Log.Info("standing by", "because", why)
		return
	}
	o.Health.RaiseFor(health.Warning{
		Code: "took-over", Severity: health.Notice,
		Text: fmt.Sprintf("This origin took the show over, because %s.", why), Advice: "Viewers have followed by themselves. Run the show from this console.",
	}, tookOverFor)
}

// showSwitches keeps word of a change of telescope off the console while the origin stands by, since no viewer has its pictures then.
func (o *origin) showSwitches(acting bool) {
	const code = "encoder-failed-over"
	if o.Health.Unmute(code); !acting {
		o.Health.Mute(code)
	}
}

// pairWatch turns what the two origins know of each other into the console's check and its warnings.
type pairWatch struct {
	*origin
	outOfStep time.Time
}

// pairReport returns the "backup" part of /status, or nil if there has been only one origin.
func (o *origin) pairReport(p *tree.PairStatus, knowsArchive bool) *httpapi.Backup {
	if p == nil && o.missesOther() {
		p = &tree.PairStatus{Acting: true, Backup: o.isBackup}
	} else if p == nil {
		return nil
	}
	b := &httpapi.Backup{Acting: p.Acting, IsBackup: p.Backup, Takeovers: p.Takeovers, HasSource: p.HasSource && !p.Acting, Link: o.Link.String()}
	upload := o.cfg.Upload // of the one that stands by
	if other := p.Other; other != nil {
		b.Other, b.Present, b.SilentS, b.OtherUploadMbps = other.Addr.String(), other.Present, other.Silence.Seconds(), other.Upload.InMbps()
		b.InLink, b.SameSource = slices.Contains(o.linkAddrs(), other.Addr) && other.LinksBoth, other.Present && p.InStep
		if p.Acting {
			b.HasSource, upload = other.Present && other.HasSource, other.Upload
		}
		b.Link = o.linkWithBoth(other).String()
	}
	b.CarriesRate = director.CheckRate("the rate", o.director.Rate(), upload) == nil
	b.KnowsArchive = b.Present && knowsArchive
	b.Ready = b.Present && b.HasSource && b.SameSource && b.InLink && b.CarriesRate && b.KnowsArchive
	return b
}

// missesOther reports whether an origin that has not met the other since its start should have.
// An operator who gives a backup up takes its address out of the link.
func (o *origin) missesOther() bool {
	return o.director.Directing().HadBackup && o.mayLinkTwo() && time.Since(o.started) >= settleBackup
}

// linkWithBoth adds the other origin's address to the link if that lacks it, and a backup's own from outside its router.
func (o *origin) linkWithBoth(other *tree.OtherOrigin) invite.Link {
	link, addrs := o.Link, []netip.AddrPort{other.Addr}
	if o.privateAddr.IsValid() && !other.LinksBoth {
		addrs = append(addrs, other.OwnAddr)
	}
	for _, addr := range addrs {
		if !slices.Contains(o.linkAddrs(), addr) && o.viewersMayUse(addr) {
			link.Origins = withNew(link.Origins, []invite.Address{invite.AddressOf(addr)})
		}
	}
	return link
}

// viewersMayUse reports whether those who have the link would send to an origin at this address.
func (o *origin) viewersMayUse(addr netip.AddrPort) bool {
	return wire.Public.Allows(addr) || slices.ContainsFunc(o.linkAddrs(), func(a netip.AddrPort) bool { return wire.ScopeOf(a.Addr()).Allows(addr) })
}

func otherAbsent(b *httpapi.Backup) health.Warning {
	other := "The backup"
	if b.IsBackup {
		other = "The first origin"
	}
	if b.Other != "" {
		other += " (" + b.Other + ")"
	}
	absent := health.Warning{
		Code: "backup-absent", Severity: health.Degraded,
		Text: other + " does not answer, so nothing can take over if this origin fails.",
		Advice: "If it has stopped, start it again with its usual command. It stands by, and does not disturb the show. " +
			"If it is running, a line between the two is down, and viewers may be watching there. Look at its console.",
	}
	if !b.Acting {
		absent.Text = other + " does not answer. This origin takes over as soon as a viewer confirms that the show has stopped."
		absent.Advice = "If it is running, check the link given to --backup, and that UDP gets through between the two."
	}
	return absent
}

var endUntold = health.Warning{
	Code: "backup-not-told", Severity: health.Degraded,
	Text:   "The other origin has not confirmed that you ended or reopened the show here. If it is running, it may go on as before.",
	Advice: "Look at its console, and press the same button there if need be.",
}

func (w *pairWatch) isEndUntold() (untold bool) {
	w.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { untold = node.EndUntold() })
	return untold
}

func (w *pairWatch) look(p *tree.PairStatus, onAir bool) {
	b := w.pairReport(p, w.keep.Status().Origin.Paired)
	if b == nil || time.Since(w.started) < settleBackup {
		return
	}
	if b.SameSource || !b.HasSource || !onAir {
		w.outOfStep = time.Now()
	}
	w.Health.RaiseIf(!b.Present, otherAbsent(b))
	w.Health.RaiseIf(!b.Present && w.isEndUntold(), endUntold)
	w.Health.RaiseIf(b.Present && onAir && !b.HasSource, health.Warning{
		Code: "backup-no-source", Severity: health.Degraded,
		Text:   "The origin that stands by gets no stream, so viewers would have no picture after a takeover.",
		Advice: "Have the encoder send to both origins. An origin takes RTMP from another computer only if it was started with --rtmp :1935, and that TCP port is open.",
	})
	w.Health.RaiseIf(b.Present && time.Since(w.outOfStep) > settleBackup, health.Warning{
		Code: "backup-other-source", Severity: health.Notice,
		Text:   "The two origins get different streams. A takeover works, but may repeat or skip a second.",
		Advice: "Encode once, and send that one stream to both.",
	})
	w.Health.RaiseIf(b.Present && !b.CarriesRate, health.Warning{
		Code: "backup-too-slow", Severity: health.Degraded,
		Text:   "The upload of the origin that stands by cannot carry the stream, so viewers would lose seconds after a takeover.",
		Advice: "Lower the stream's rate, or run that origin on a line with a quarter more upload than the rate.",
	})
	unlinked := health.Warning{
		Code: "backup-not-in-link", Severity: health.Degraded,
		Text:   "The first origin's link does not name the backup. Those who are watching would follow a takeover, but newcomers and stations would not.",
		Advice: fmt.Sprintf("Give the first origin an --advertise for each of the two, and share %s.", b.Link),
	}
	if b.Present && !(w.viewersMayUse(p.Other.Addr) && w.viewersMayUse(p.Other.OwnAddr)) {
		unlinked.Text = "The first origin's link does not name the backup, and the two know each other only by private addresses. No viewer would follow a takeover."
		unlinked.Advice = "Give both origins an --advertise for each of the two public addresses, with their own first."
	}
	if w.hidden() {
		unlinked.Advice = "Start the first origin again without --no-backup, give both the same servers, and share its link."
	}
	w.Health.RaiseIf(b.Present && !b.InLink, unlinked)
}
