package main

// Sound that was on air with no picture is archived as files. export puts it where the pictures pause.

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/stream/media"
)

// soundSlack is how far the date of such a file may be from that of the last chunk before it, in either direction.
const soundSlack = 1500 * time.Millisecond

// feedsApart is how much later one origin may get the source than the other.
const feedsApart = 8 * time.Second

var (
	errLacksSound = errors.New("the file was written, but lacks sound that was on air with no picture")
	errStillHeld  = errors.New("the file was written, but an origin still holds sound or video that may be part of the show. " +
		"Move the files in not-archived/ and archive/maybe-on-air/ out of its data folder, and then add what belongs to the show with 'umbra archive add'")
)

// A pause is the time between a chunk and the next, with the files of sound from it.
type pause struct {
	left   time.Duration // that no sound has filled yet
	sounds []catalogue.Item
}

// findPauses returns them by the path of the picked chunk that each follows. around has those that are outside the span.
func (p *picked) findPauses(around []catalogue.Item, want chunkSpan) (map[string]*pause, error) {
	found, err := client.Select(p.cmd.Context(), p.list, catalogue.Filter{Telescope: archive.SoundTelescope, NoStream: true}, nil)
	if err != nil && !errors.Is(err, client.ErrMayBeShort) { // the list of chunks says that itself
		return nil, err
	}
	sounds := slices.DeleteFunc(found.Items, func(it catalogue.Item) bool { return !strings.HasSuffix(it.Name, ".aac") || it.Time > want.to })
	return pausesOf(p.items, slices.Concat(p.items, around), sounds), nil
}

// outside returns the chunks of the whole that are not inside a span.
func outside(whole, inside []catalogue.Item) []catalogue.Item {
	in := map[*catalogue.File]bool{}
	for _, it := range inside {
		in[it.File] = true
	}
	return slices.DeleteFunc(slices.Clone(whole), func(it catalogue.Item) bool { return in[it.File] })
}

// goesOnAfter reports whether the pictures go on after a chunk with no pause.
func goesOnAfter(picked []catalogue.Item, i int) bool {
	return i+1 < len(picked) && picked[i+1].Facts.Start != catalogue.Break && time.Duration(picked[i+1].Time-picked[i].Time) <= longestStep
}

// chunkBefore returns the index of the chunk that a file of sound follows, or -1. The first chunk after a cut can be within soundSlack of it too.
func chunkBefore(picked []catalogue.Item, sound catalogue.Item) int {
	last := -1
	for i, it := range picked {
		if it.Time <= sound.Time+int64(soundSlack) && (last < 0 || it.Time >= picked[last].Time) {
			last = i
		}
	}
	apart := func(i int) time.Duration { return time.Duration(picked[i].Time - sound.Time).Abs() }
	for i := last - 1; i >= 0 && picked[i+1].Time > sound.Time; i-- {
		if !goesOnAfter(picked, i) && (goesOnAfter(picked, last) || apart(i) < apart(last)) {
			last = i
		}
	}
	return last
}

func pausesOf(picked, whole, sounds []catalogue.Item) map[string]*pause {
	pauses := map[string]*pause{}
	slices.SortFunc(sounds, func(a, b catalogue.Item) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Name, b.Name)) })
	for _, sound := range sounds {
		last, next := chunkBefore(picked, sound), int64(math.MaxInt64)
		if last < 0 {
			if len(picked) > 0 && !slices.ContainsFunc(whole, func(it catalogue.Item) bool { return it.Time < picked[0].Time-halfSecond }) {
				first := picked[0].Path() // it is dated before the whole show, so it has no place, and must be named
				pauses[first] = cmp.Or(pauses[first], &pause{})
				pauses[first].sounds = append(pauses[first].sounds, sound)
			}
			continue
		}
		for _, it := range whole {
			if it.Time > picked[last].Time+halfSecond {
				next = min(next, it.Time)
			}
		}
		if next < sound.Time {
			continue // it follows a chunk outside the span
		}
		path := picked[last].Path()
		if pauses[path] == nil {
			pauses[path] = &pause{left: time.Duration(next - picked[last].Time)}
			if goesOnAfter(picked, last) {
				pauses[path].left = 0
			}
		}
		pauses[path].sounds = append(pauses[path].sounds, sound)
	}
	return pauses
}

// A soundFile is one that export has read.
type soundFile struct {
	catalogue.Item
	print media.SoundPrint
}

// soundLedger has what became of each file.
type soundLedger struct{ written, leftOut []soundFile }

// has reports whether a file's sound is in the export. Two origins can each archive the sound of one pause.
func (l *soundLedger) has(file soundFile) bool {
	return file.print != nil && slices.ContainsFunc(l.written, func(w soundFile) bool {
		return time.Duration(w.Time-file.Time).Abs() <= feedsApart && w.print.Has(file.print)
	})
}

// fill writes the sound of a pause, which may be nil. A file has no place if another telescope stood in, or its format differs.
func (p *picked) fill(mp4 *media.Export, in *pause, ledger *soundLedger) error {
	if in == nil {
		return nil
	}
	leads, _ := p.Fetcher.Locations(p.cmd.Context(), in.sounds)
	before := len(ledger.written)
	for _, it := range in.sounds {
		var data bytes.Buffer
		if err := p.Fetcher.Copy(p.cmd.Context(), &data, it, leads); err != nil {
			p.fail(it.Path(), err)
			continue
		}
		sound, err := media.ParseLoneSound(data.Bytes())
		file, written := soundFile{it, sound.Print()}, false
		here := soundLedger{written: ledger.written[before:]} // equal sound in another pause was played again
		if err == nil && in.left > 0 && sound.Length().Duration()-soundSlack <= in.left && !here.has(file) {
			if written, err = mp4.AddSound(sound); err != nil {
				return err
			}
		}
		if written {
			in.left -= sound.Length().Duration()
			ledger.written = append(ledger.written, file)
		} else {
			ledger.leftOut = append(ledger.leftOut, file)
		}
	}
	return nil
}

// reportSounds names each file whose sound the export lacks.
func (p *picked) reportSounds(ledger *soundLedger) {
	for _, file := range slices.DeleteFunc(ledger.leftOut, ledger.has) {
		p.doubt(errLacksSound)
		p.flags.print(p.cmd, map[string]any{"event": "sound-left-out", "item": file.Path()}, "%s: left out, because it fits into no pause of the pictures. 'umbra archive get' fetches it", file.Path())
	}
}
