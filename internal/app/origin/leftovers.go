package origin

// What came on air and fits into no chunk. The origin archives it if it is sure to be from on air, and otherwise owes it until the operator has decided.

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"umbra/internal/app/belated"
	"umbra/internal/app/leftovers"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
	"umbra/internal/tree/failover"
)

// ownLeftovers is the origin's ingest.Leftovers.
type ownLeftovers struct {
	*leftovers.Folder
	origin *origin
	sounds *belated.Sounds
	began  time.Time // the zero of the folder's dates
	// stashedOnAir names the sound that has been waiting for a picture since before any end.
	stashedOnAir atomic.Pointer[string]
	delivering   chan struct{} // holds a value during a delivery
}

// openLeftovers must come before the archive runs.
func (o *origin) openLeftovers() error {
	l := &ownLeftovers{
		Folder: leftovers.Open(disk.Dir(o.Dir.Path), o.Dir.Path, func() uint64 { return 0 }, o.Health),
		origin: o, sounds: belated.NewSounds(o.lateArchive()), began: time.Now(), delivering: make(chan struct{}, 1),
	}
	o.leftovers = l
	o.keep.OweLeftovers(binary.BigEndian.Uint64(o.machine[len(o.machine)-8:])|1, l.owed)
	o.Go(l.sounds.Run)
	o.Go(onDisk(func(ctx context.Context) {
		for wait.For(ctx, time.Second/2) {
			l.Look()
			l.deliver()
		}
	}))
	return nil
}

// standsBy reports whether the show's video is the other origin's.
func (o *origin) standsBy() (standsBy bool) {
	o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { standsBy = node.Acting() == nil })
	return standsBy
}

// airingAtStandby says what a file of sound was to the show, at an origin that has stood by since gaveWay and gets the source so much later than the other.
// Both origins go by who acted when the earlier feed came to the file's end, so one of them answers for it.
func airingAtStandby(of ingest.SoundSource, gaveWay, now time.Time, later time.Duration) sent.Fate {
	switch half := of.Since.Add(of.Until.Sub(of.Since) / 2); {
	case gaveWay.After(now.Add(-later)):
		return sent.Wanted
	case later == 0 && gaveWay.After(half) && gaveWay.Before(of.Until):
		return sent.Doubtful // most of it was on air here, and the other origin may not have had it
	}
	return sent.Unwanted
}

// Keep implements ingest.Leftovers.
func (l *ownLeftovers) Keep(name string, data []byte, of ingest.SoundSource) {
	airing := sent.Wanted
	l.origin.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) {
		if node.Acting() == nil {
			airing = airingAtStandby(of, l.origin.gaveWay, time.Now(), node.Feed.Later())
		}
	})
	if airing == sent.Unwanted {
		name = leftovers.OffAirPrefix + name
	}
	if airing != sent.Wanted {
		l.Folder.Keep(name, data)
		return
	}
	from := of.Since
	if last := l.origin.source.newest.Load(); last != nil && last.made.Before(from) {
		from = last.made // the encoder may be late
	}
	l.KeepSound(leftovers.Sound{Name: name, Telescope: of.Telescope, From: unit.Instant(from.Sub(l.began)), To: unit.Instant(of.Until.Sub(l.began))}, data)
}

// Stash implements ingest.Leftovers.
func (l *ownLeftovers) Stash(name string, data []byte) {
	if !l.origin.record.ended() {
		l.stashedOnAir.Store(&name)
	}
	l.Folder.Stash(name, data)
}

// Unstash implements ingest.Leftovers.
func (l *ownLeftovers) Unstash(name string) {
	if stashed := l.stashedOnAir.Load(); stashed != nil && *stashed == name {
		l.stashedOnAir.CompareAndSwap(stashed, nil)
	}
	l.Folder.Unstash(name)
}

// owed also counts sound that still waits for a picture after the end, since none can carry it any more.
func (l *ownLeftovers) owed() (files int, known bool) {
	if files, known = l.Count(); l.stashedOnAir.Load() != nil && l.origin.record.ended() {
		files++
	}
	return files, known
}

func (l *ownLeftovers) deliver() {
	select {
	case l.delivering <- struct{}{}:
		l.Deliver(l.offer)
		<-l.delivering
	default: // the disk hangs
	}
}

func (l *ownLeftovers) offer(s leftovers.Sound, read func() []byte) sent.Fate {
	sound := sent.Sound{Name: s.Name, Telescope: s.Telescope, From: l.began.Add(time.Duration(s.From)), To: l.began.Add(time.Duration(s.To))}
	if !s.OnAir {
		return l.sounds.FateOfAiredSound(sound) // the next offer adds it, once the disk has that verdict
	}
	if fate := l.sounds.Progress(sound); fate != sent.Wanted {
		return fate
	}
	sound.From, _ = ingest.SoundBegan(s.Name)
	if data := read(); data != nil {
		return l.sounds.AddOnAir(sound, data)
	}
	return sent.Unknown
}

// close has the sound judged that the stop has cut off, since the next run will not know its time. It fails if the disk did not take all.
func (l *ownLeftovers) close() error {
	err := l.Close()
	stopped, stop := context.WithCancel(context.Background())
	stop()
	onDisk(func(context.Context) { l.deliver() })(stopped)
	return err
}

// setAside is tree.OriginConfig.SetAside.
func (o *origin) setAside(data []byte, lost bool) {
	if lost {
		o.keep.SetAside(data)
	} else {
		o.keep.SetAsideUnowed(data)
	}
}

// setAsideCutOff is ingest.Config.CutOff. The show wants no such video of an origin that stands by, and none that came after an end.
func (o *origin) setAsideCutOff(data []byte) {
	record := o.record.current()
	o.setAside(data, !o.standsBy() && (!record.Ended || record.Backlog))
}
