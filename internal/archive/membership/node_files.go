package membership

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// loadFile reads a file whose content peers can supply again, and notes its size. It passes over damage.
// A file that gives a read error may be sound, so this run does without it and never replaces it.
func (n *Node) loadFile(name string, limit int64, size *atomic.Int64, load func([]byte) error) error {
	data, err := disk.ReadFile(n.FS, name, limit)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !disk.Exhausted(err) {
		n.Log.Warn("a file cannot be read; it is left as it is, and learnt anew from peers", "file", name, "err", err)
		n.unread[name] = true
		return nil
	}
	if err == nil {
		size.Store(int64(len(data)))
		if err = load(data); err != nil && !errors.Is(err, disk.ErrVersion) {
			n.Log.Warn("a damaged file will be learnt anew from peers", "file", name, "err", err)
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// CheckFiles reads the roster and the checkpoints in fsys, changes nothing, and calls damaged for each that does not
// have its form, or has a signature that is not good for the broadcast. Without a broadcast it checks only the form.
func CheckFiles(fsys disk.FS, broadcast ed25519.PublicKey, damaged func(file string, err error)) {
	check := func(name, magic string, content any, signatures func(identity.Key) (good, all int)) {
		data, err := disk.ReadFile(fsys, name, maxFileBytes)
		if err == nil {
			err = codec.CheckFile(data, magic, content)
		}
		if err == nil && broadcast != nil {
			if good, all := signatures(identity.Key(broadcast)); good < all {
				err = codec.ErrDamaged
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			damaged(name, err)
		}
	}
	var roster rosterOnDisk
	var checkpoints checkpointsOnDisk
	check(rosterFile, fileMagic, &roster, roster.signatures)
	check(checkpointsFile, checkpointsMagic, &checkpoints, checkpoints.signatures)
}

// signatures counts the records, and those that are good for a broadcast.
func (f *rosterOnDisk) signatures(broadcast identity.Key) (good, all int) {
	for _, news := range f.News {
		if _, err := ParseRecord(broadcast, news.Record); err == nil {
			good++
		}
	}
	return good, len(f.News)
}

type checkpointsOnDisk []catalogue.SignedCheckpoint

func (f *checkpointsOnDisk) signatures(broadcast identity.Key) (good, all int) {
	for _, signed := range *f {
		if _, err := new(catalogue.Checkpoints).Add(broadcast, signed); err == nil {
			good++
		}
	}
	return good, len(*f)
}

// DiskBytes is what the catalogue, the checkpoints and the roster take.
func (n *Node) DiskBytes() int64 {
	return n.Catalogue.Totals().DiskBytes + n.saved.Load() + n.Freshness.checkpointBytes.Load()
}

// saveFile writes a file that loadFile reads, if there is room, and notes its size.
func (n *Node) saveFile(name string, data []byte, size *atomic.Int64) (saved bool) {
	if n.unread[name] || int64(len(data)) > n.room() {
		return false
	}
	if err := disk.WriteFile(n.FS, name, data); err != nil {
		n.Log.Debug("cannot save a file that peers can supply again", "file", name, "err", err)
		return false
	}
	size.Store(int64(len(data)))
	return true
}

func (n *Node) saveRoster() {
	n.savedShelves = n.shelves()
	n.saveFile(rosterFile, n.Roster.saveWith(n.Now(), n.Env.Wall(), Holdings{n.savedShelves, n.Catalogue.Heads()}), &n.saved)
}

// Member returns the node itself, for code that is given a keeper or a registrar.
func (n *Node) Member() *Node { return n }

// SignedFor reports whether the roster or the checkpoints in fsys have a signature that is good for a broadcast, and whether they have any.
func SignedFor(fsys disk.FS, broadcast identity.Key) (good, some bool) {
	var roster rosterOnDisk
	var checkpoints checkpointsOnDisk
	// A file that cannot be read gives no signatures.
	if data, err := disk.ReadFile(fsys, rosterFile, maxFileBytes); err == nil {
		_ = codec.DecodeFile(data, fileMagic, &roster)
	}
	if data, err := disk.ReadFile(fsys, checkpointsFile, maxFileBytes); err == nil {
		_ = codec.DecodeFile(data, checkpointsMagic, &checkpoints)
	}
	goodRecords, records := roster.signatures(broadcast)
	goodPoints, points := checkpoints.signatures(broadcast)
	return goodRecords+goodPoints > 0, records+points > 0
}
