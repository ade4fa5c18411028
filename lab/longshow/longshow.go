// Package longshow fills a keeper's data folder with a show, without the hours that broadcasting it would take.
package longshow

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math"
	"path/filepath"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

const run = 7

// Show is one unbroken run, whose every chunk lasts a second and begins with a keyframe.
type Show struct {
	Key     ed25519.PrivateKey
	Began   time.Time
	Seconds int
	// Video returns the bytes of a second. It may give nil for the small picture.
	Video func(second int, picture chunk.Picture) []byte
	// Decisions follow the seconds in the catalogue.
	Decisions []decision.Decision
}

// Name returns what a page asks for to get a second.
func Name(second int, picture chunk.Picture) string {
	name := catalogue.ChunkName(run, uint64(second+1))
	if picture == chunk.Small {
		name += archived.SmallSuffix
	}
	return name
}

// OffAir returns the show with its origin's late word that the seconds from one up to another were made off air.
func (s Show) OffAir(from, to int) Show {
	at := func(second int) unit.Instant {
		return unit.Instant(s.Began.UnixNano()).Add(time.Duration(second) * time.Second)
	}
	log := decision.Set{}.WithEndOn(run, at(from), true).WithEndOn(run, at(to), false)
	s.Decisions = log.WithMissed(at(s.Seconds), log.OffAir()[0], log.OffAir()[0], uint64(s.Seconds)).All()
	return s
}

// Write leaves the show in the folder as a server that holds all of it has it.
func (s Show) Write(dataDir string) error {
	dir, err := disk.Make(filepath.Join(dataDir, archive.Folder))
	if err != nil {
		return err
	}
	entries, err := catalogue.Open(dir, identity.KeyOf(s.Key), func() int64 { return math.MaxInt64 })
	if err != nil {
		return err
	}
	folder := replays.OpenFolder(dir, 1)
	var signed []catalogue.Signed
	for i := range s.Seconds {
		data, at := s.Video(i, chunk.Full), s.Began.Add(time.Duration(i)*time.Second).UnixNano()
		shelf := store.Describe(data)
		file := catalogue.File{Name: Name(i, chunk.Full), Seq: uint64(i + 1), Time: at, Size: shelf.Size(), Hash: sha256.Sum256(data), Facts: catalogue.ChunkFacts{Start: catalogue.Keyframe}}
		entry := &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}, Shelves: []catalogue.Shelf{{ID: shelf.ID(), Size: shelf.Size()}}}
		signed = append(signed, catalogue.Sign(s.Key, catalogue.Position{Run: 1, Index: uint32(i)}, entry))
		written := folder.Write(file.Name, data, math.MaxInt64)
		if small := s.Video(i, chunk.Small); small != nil {
			c := chunk.Small.Signer(chunk.Signer{Key: s.Key}).Chunk(chunk.Header{Run: run, Seq: file.Seq, Time: unit.Instant(at), Flags: chunk.Keyframe}, [][]byte{small})
			written = written && folder.Write(Name(i, chunk.Small), archived.PackSmall(c), math.MaxInt64)
		}
		if !written {
			return errors.New("cannot write the show's seconds")
		}
	}
	for _, d := range s.Decisions {
		file, err := catalogue.SettingOf(d).Decision()
		if err != nil {
			return err
		}
		signed = append(signed, catalogue.Sign(s.Key, catalogue.Position{Run: 1, Index: uint32(len(signed))}, catalogue.Record(file)))
	}
	_, err = entries.Append(signed)
	return err
}
