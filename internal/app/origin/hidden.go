package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"umbra/internal/app/peer"
	"umbra/internal/app/shelter"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/net/forward"
	"umbra/internal/net/invite"
)

// This file has what differs for an origin that stays behind its servers.

// hiddenFile has a second copy of recordState.Behind, since an origin starts without a record that is lost or damaged.
const hiddenFile = "hidden.json"

// chooseServers reads --server. A backup stays behind the first origin's servers too, unless it is given an address of its own.
func (o *origin) chooseServers() error {
	if len(o.cfg.Advertise) > 0 && len(o.cfg.Servers) > 0 {
		return errors.New("--advertise names this origin's address, and --server keeps it secret: give only one of them")
	}
	if o.cfg.Backup != nil && len(o.cfg.Advertise) == 0 {
		o.behind = forward.ServersIn(*o.cfg.Backup)
		// An open origin may have the port after an entry peer's by chance. A hidden one that expects a backup names the next too.
		if o.hidden() && len(o.cfg.Servers) == 0 && !slices.Contains(o.cfg.Backup.Origins, forward.Backup.Doors(o.behind)[0]) {
			return fmt.Errorf("the link does not show whether the first origin stays behind the server %v: give --server %[1]v if it does, or else --advertise with this computer's address", o.behind[0])
		}
	}
	for _, text := range o.cfg.Servers {
		server, err := advertised(text, invite.UsualPort)
		if err != nil {
			return fmt.Errorf("--server: %w", err)
		} else if server.Port > forward.MaxPort {
			return fmt.Errorf("--server: %v also needs the next two ports, so its own can be %d at most", server, forward.MaxPort)
		}
		o.behind = withNew(o.behind, []invite.Address{server})
	}
	for _, server := range o.behind {
		for _, door := range slices.Concat(forward.First.Doors([]invite.Address{server}), forward.Backup.Doors([]invite.Address{server})) {
			if slices.Contains(o.behind, door) {
				return fmt.Errorf("--server: %v needs the next two ports, so another server cannot be at %v", server, door)
			}
		}
	}
	if len(o.behind) > forward.MaxServers {
		return fmt.Errorf("--server takes at most %d addresses", forward.MaxServers)
	} else if o.cfg.NoBackup && (len(o.behind) == 0 || o.cfg.Backup != nil) {
		return errors.New("--no-backup is for a first origin that has --server")
	}
	return nil
}

func (o *origin) hidden() bool { return len(o.behind) > 0 }

// linkDoors names the servers, and their doors in the origin's place. The first origin names the backup's too, so that one can be added at any time.
func (o *origin) linkDoors() {
	if o.cfg.Backup == nil {
		o.Link.Origins = forward.First.Doors(o.behind)
	}
	if !o.cfg.NoBackup {
		o.Link.Origins = forward.InLinkOrder(o.Link.Origins, forward.Backup.Doors(o.behind))
	}
	o.Link.Entries = slices.Clone(o.behind)
}

// mayLinkTwo reports whether the link may name another origin than this one.
func (o *origin) mayLinkTwo() bool { return len(o.Link.Origins) > 1 && !o.cfg.NoBackup }

// noteHiding compares this start with the last. An open origin calls its earlier keepers at once, so a forgotten flag would give the address away.
func (o *origin) noteHiding() error {
	last := o.record.current()
	var marked []string
	damage := o.Dir.Load(hiddenFile, &marked)
	wasHidden := len(last.Behind) > 0 || len(marked) > 0 || damage != nil
	if wasHidden && !o.hidden() && len(o.cfg.Advertise) == 0 {
		return fmt.Errorf("this origin last stayed behind its servers, and would now show its address to everybody: give --server %s again, or --advertise with its address if it is to be public",
			cmp.Or(strings.Join(last.Behind, ","), strings.Join(marked, ","), "with those servers"))
	}
	if o.cfg.Backup == nil && wasHidden != o.hidden() && (wasHidden || last.HadPeers) {
		o.Health.Raise(health.Warning{
			Code: "link-changed", Severity: health.Degraded,
			Text:   "The origin has gone behind its servers or come out from there, so senders, stations and keepers cannot reach it by the earlier link.",
			Advice: "Give them, the servers and the backup the new link, authorise each station again, and write the page again.",
		})
	}
	var behind []string
	for _, server := range o.behind {
		behind = append(behind, server.String())
	}
	if !slices.Equal(behind, last.Behind) {
		o.record.update(func(s *recordState) { s.Behind = behind })
	}
	if damage != nil || !slices.Equal(behind, marked) {
		if err := o.Dir.Save(hiddenFile, behind); err != nil { // a full disk must not stop the show, and the record is tried again
			o.Log.Warn("cannot note whether this origin is hidden", "err", err)
		}
	}
	return nil
}

// hide puts the socket behind the servers, before anything is sent.
func (o *origin) hide() error {
	if err := o.noteHiding(); err != nil || !o.hidden() {
		return err
	}
	o.shelter = shelter.NewOrigin(context.Background(), shelter.OriginConfig{
		Socket: o.Socket, Servers: o.behind, Key: o.Key.Private(), Seat: forward.SeatOf(o.isBackup), Others: o.otherSite(), Alone: o.cfg.NoBackup,
		Pass: func() forward.Pass { return forward.Pass(o.serverPass()) },
		Budget: func() unit.Rate {
			return forward.BudgetFor(o.cfg.Upload, o.director.Rate(), o.director.TelescopeCount())
		},
	})
	watch := shelter.Watch{Origin: o.shelter, Health: o.Health}
	o.EachSecond(func(context.Context, peer.Status) {
		watch.Look()
		if others := o.shelter.Others(); !slices.Equal(others, o.record.current().OtherSite) {
			o.record.update(func(s *recordState) { s.OtherSite = others })
		}
	})
	return nil
}

// otherSite returns where the other origin was last seen, unless the operator has said that there is none.
func (o *origin) otherSite() []netip.Addr {
	if o.cfg.NoBackup {
		return nil
	}
	return o.record.current().OtherSite
}

// callServers keeps the tunnels open until stop is called. They must outlast the peer, whose last words tell the backup to take over.
func (o *origin) callServers(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	if o.hidden() {
		go o.shelter.Run(ctx)
	}
	return stop
}
