package origin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/unit"
	"umbra/internal/stream/slicer"
)

const (
	programmeFile = "programme.json"

	maxTitle, maxAnnouncement, maxMarkerName = 100, 200, 60 // characters
	maxMarkers                               = 16
	usualAnnouncement, longestAnnouncement   = 30 * time.Second, time.Hour
	// roomForTelescope is kept free in the notes for the name of whichever telescope is on air.
	roomForTelescope = 200
	// The start of 1970 stands for no time, and the archive's nanoseconds run out in 2262.
	firstYear, lastYear = 1971, 2261
)

// programme is what the operator tells the audience. Its JSON travels in the stream's notes. Times are Unix milliseconds on the origin's clock.
type programme struct {
	Title        string       `json:"title,omitempty"`
	StartsMS     int64        `json:"starts_ms,omitempty"`
	Telescope    string       `json:"telescope,omitempty"`
	Announcement announcement `json:"announcement,omitzero"`
	Markers      []marker     `json:"markers,omitempty"` // in the order of their times
}

type announcement struct {
	Text    string `json:"text"`
	UntilMS int64  `json:"until_ms"`
}

type marker struct {
	Name   string `json:"name"`
	TimeMS int64  `json:"time_ms"`
}

// notes returns nothing for an empty programme, which then costs the stream nothing.
func (p programme) notes() []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.Encode(p) // it cannot fail on these types
	return bytes.TrimPrefix(bytes.TrimSpace(text.Bytes()), []byte("{}"))
}

func (p programme) checkSize() error {
	const room = slicer.MaxNotes - roomForTelescope
	if size := len(p.notes()); size > room {
		return fmt.Errorf("the title, the announcement and the markers may take %d bytes together, and would take %d: shorten one, or remove a marker", room, size)
	}
	return nil
}

// directions are the operator's settings for the show, which outlast a restart.
type directions struct {
	Programme  programme `json:"programme"`
	Telescopes []string  `json:"telescopes,omitempty"` // those added on the console
	Rate       unit.Rate `json:"rate_bps,omitempty"`   // the stream's
	// The flags as they were last given. One wins over the console only when it has changed.
	TitleFlag  string    `json:"title_flag,omitempty"`
	StartsFlag int64     `json:"starts_flag_ms,omitempty"`
	RateFlag   unit.Rate `json:"rate_flag_bps,omitempty"`
}

// director holds the directions. It is safe for concurrent use.
type director struct {
	dir   *datadir.Dir
	onAir func() string // the telescope's name

	changing sync.Mutex // held across a write
	now      atomic.Pointer[directions]
	encoded  atomic.Pointer[encodedNotes]
}

type encodedNotes struct {
	of        *directions
	telescope string
	text      []byte
}

func (d *director) rate() unit.Rate { return d.now.Load().Rate }

// notes is tree.OriginConfig.Notes.
func (d *director) notes() []byte {
	now, telescope := d.now.Load(), d.onAir()
	if e := d.encoded.Load(); e != nil && e.of == now && e.telescope == telescope {
		return e.text
	}
	p := now.Programme
	p.Telescope = telescope
	text := p.notes()
	d.encoded.Store(&encodedNotes{now, telescope, text})
	return text
}

// change takes effect at once, even if it cannot be saved.
func (d *director) change(edit func(*directions) error) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	next := *d.now.Load()
	if err := edit(&next); err != nil {
		return err
	}
	if err := next.Programme.checkSize(); err != nil {
		return err
	}
	d.now.Store(&next)
	if err := d.dir.Save(programmeFile, next); err != nil {
		return fmt.Errorf("the change is in effect, but %w, so a restart would undo it: %w", httpapi.ErrNotSaved, err)
	}
	return nil
}

// oneLine returns the text with each run of spaces and line breaks as one space.
func oneLine(what, text string, longest int) (string, error) {
	text = strings.Join(strings.Fields(strings.ToValidUTF8(text, "")), " ")
	if count := utf8.RuneCountInString(text); count > longest {
		return "", fmt.Errorf("%s may have %d characters, and this has %d", what, longest, count)
	}
	return text, nil
}

// ParseTitle reads a show's title.
func ParseTitle(text string) (string, error) { return oneLine("a title", text, maxTitle) }

// ParseTime reads a date and time, in UTC unless it names a zone, as Unix milliseconds. Nothing gives zero.
func ParseTime(text string) (int64, error) {
	if text = strings.ToUpper(strings.Join(strings.Fields(text), "T")); text == "" {
		return 0, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		t, err := time.Parse(layout, strings.TrimSuffix(text, "TUTC"))
		if err != nil {
			continue
		}
		if t.Year() < firstYear || t.Year() > lastYear {
			return 0, fmt.Errorf("the year must be from %d to %d", firstYear, lastYear)
		}
		return t.UnixMilli(), nil
	}
	return 0, errors.New("that is not a time such as 2027-08-02 10:05, in UTC, or 2027-08-02T12:05+02:00")
}

func (p *programme) announce(text string, now time.Time, lasts time.Duration) (err error) {
	if lasts <= 0 || lasts > longestAnnouncement {
		return fmt.Errorf("an announcement lasts up to %.0f seconds", longestAnnouncement.Seconds())
	}
	p.Announcement = announcement{}
	if text, err = oneLine("an announcement", text, maxAnnouncement); text != "" {
		p.Announcement = announcement{text, now.Add(lasts).UnixMilli()}
	}
	return err
}

// mark sets a marker, or moves the one that has this name. It returns the name as it is kept.
func (p *programme) mark(name string, timeMS int64) (string, error) {
	name, err := oneLine("a marker's name", name, maxMarkerName)
	if err != nil {
		return "", err
	}
	p.unmark(name)
	if name == "" {
		return "", errors.New("a marker needs a name")
	} else if len(p.Markers) == maxMarkers {
		return "", fmt.Errorf("a show has at most %d markers: remove one first", maxMarkers)
	}
	p.Markers = append(p.Markers, marker{name, timeMS})
	slices.SortStableFunc(p.Markers, func(a, b marker) int { return cmp.Compare(a.TimeMS, b.TimeMS) })
	return name, nil
}

func (p *programme) unmark(name string) {
	p.Markers = slices.DeleteFunc(slices.Clone(p.Markers), func(m marker) bool { return strings.EqualFold(m.Name, name) })
}
