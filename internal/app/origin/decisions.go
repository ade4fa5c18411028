package origin

// How the origin's parts are joined to its director.

import (
	"context"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

func (o *origin) loadDecisions() (err error) {
	record, backup := o.record.current(), o.isBackup
	o.director, err = director.Open(director.Config{
		Dir: o.Dir, Log: o.Log, Health: o.Health, Now: unit.Instant(o.Hooks.Wall(time.Now()).UnixNano()),
		Flags: director.Flags{
			Expect: o.cfg.Expect, ExpectAt: o.cfg.ExpectAt, Trusted: decision.TrustedValue(o.cfg.TrustedKeepers),
			Title: o.cfg.Title, StartsMS: o.cfg.StartsMS, Rate: o.cfg.Rate, Upload: o.cfg.Upload, Telescopes: o.cfg.Telescopes, PhonesOff: o.cfg.PhonesOff, Backup: backup,
		},
		// A backup has the other origin to tell it everything.
		NewBroadcast: o.FreshKey, LostDisk: o.recordLost && !backup, Restored: archive.Restored(o.Dir.Path),
		Ended: record.Ended, EndedAt: record.Decided,
	})
	if err != nil {
		return err
	}
	o.takeDecisions(o.director.Decisions())
	o.showEnded(o.record.ended())
	return nil
}

func (o *origin) attachDirector() error {
	o.director.Attach(director.Parts{Peer: o.Peer, Archive: o.keep, Ingest: o.ingest, SaveRecord: o.record.awaitWrite, Follow: func(s peer.Status) unit.Instant {
		o.applying.Lock()
		defer o.applying.Unlock()
		o.applySecrets()
		o.followOthersWord()
		o.tellOfHold()
		o.settleReopen(s)
		return o.reopening.at
	}})
	o.Go(o.director.Run)
	return nil
}

func (o *origin) takeDecisions(set decision.Set) {
	o.director.Take(set)
	if ended, asOf := set.Ended(); ended != o.record.ended() || asOf > o.record.current().Decided {
		o.record.setEnded(ended, asOf)
		o.showEnded(ended)
	}
}

// followDecisions is failover.BroadcasterConfig.OnDecisions.
func (o *origin) followDecisions(set decision.Set) {
	o.takeDecisions(set)
	o.keep.NoteEnd(set.EndVersion())
}

// notes is tree.OriginConfig.Notes.
func (o *origin) notes() []byte { return o.director.Notes(o.ingest.OnAir()) }

// recaller returns a function that passes another run's notes to the director, and never blocks.
func (o *origin) recaller() func(*chunk.Slice) {
	notes := make(chan *chunk.Slice, 8)
	o.Go(func(ctx context.Context) error {
		for {
			select {
			case s := <-notes:
				o.director.Recall(s)
			case <-ctx.Done():
				return nil
			}
		}
	})
	return func(s *chunk.Slice) {
		select {
		case notes <- s:
		default:
		}
	}
}
