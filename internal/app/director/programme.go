package director

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
)

const (
	titleKey, startsKey, announcementKey decision.Key = "title", "starts", "announcement"

	maxTitle, maxAnnouncement, maxMarkerName = 100, 200, 60 // characters
	maxMarkers                               = 16
	usualAnnouncement, longestAnnouncement   = 30 * time.Second, time.Hour
	// programmeRoom leaves 200 bytes of the notes for the name of whichever telescope is on air, and the switch for phones.
	programmeRoom = slicer.MaxNotes - 200
)

// programme is what the operator tells the audience. Its JSON travels in the stream's notes. Times are Unix milliseconds on the origin's clock.
type programme struct {
	Title        string       `json:"title,omitempty"`
	StartsMS     int64        `json:"starts_ms,omitempty"`
	Telescope    string       `json:"telescope,omitempty"`
	PhonesOff    bool         `json:"phones_off,omitempty"` // consent.SwitchedOffIn looks for it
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

type encodedNotes struct {
	of        *decision.Set
	telescope string
	nowMS     int64
	text      []byte
}

// Notes returns the stream's notes while a telescope is on air.
func (d *Director) Notes(telescope string) []byte {
	set, nowMS := d.set.Load(), d.nowMS.Load()
	if e := d.programme.Load(); e != nil && e.of == set && e.telescope == telescope && e.nowMS == nowMS {
		return e.text
	}
	p := programmeOf(*set, nowMS).fitted()
	p.Telescope, p.PhonesOff = telescope, set.Get(phonesKey).Value != ""
	text := withVersions(p.notes(), *set)
	d.programme.Store(&encodedNotes{set, telescope, nowMS, text})
	return text
}

// programmeOf returns what is decided, without an announcement that is over. The markers are in the order in which they were set.
func programmeOf(set decision.Set, nowMS int64) programme {
	p := programme{Title: set.Get(titleKey).Value}
	p.StartsMS, _ = readTimed(set.Get(startsKey).Value)
	if untilMS, text := readTimed(set.Get(announcementKey).Value); untilMS > nowMS {
		p.Announcement = announcement{text, untilMS}
	}
	for _, value := range set.Values(markerKind) {
		timeMS, name := readTimed(value)
		p.Markers = append(p.Markers, marker{name, timeMS})
	}
	return p
}

// putProgramme decides all that a programme has, but for the telescope.
func (d *draft) putProgramme(p programme) {
	d.put(titleKey, p.Title)
	d.put(startsKey, timedValue(p.StartsMS, ""))
	d.put(announcementKey, timedValue(p.Announcement.UntilMS, p.Announcement.Text))
	for _, m := range p.Markers {
		d.put(markerKey(m.Name), timedValue(m.TimeMS, m.Name))
	}
}

// timedValue returns a decision's value that has a time and a text. It is empty if the time is zero.
func timedValue(timeMS int64, text string) string {
	if timeMS == 0 {
		return ""
	}
	return fmt.Sprintf("%d %s", timeMS, text)
}

func readTimed(value string) (timeMS int64, text string) {
	digits, text, _ := strings.Cut(value, " ")
	timeMS, _ = strconv.ParseInt(digits, 10, 64)
	return timeMS, text
}

// checkGrowth refuses a change that makes the programme longer than its room.
func (p programme) checkGrowth(before programme) error {
	if size := len(p.notes()); size > max(programmeRoom, len(before.notes())) {
		return fmt.Errorf("the title, the announcement and the markers may take %d bytes together, and would take %d: shorten one, or remove a marker", programmeRoom, size)
	}
	return nil
}

// fitted returns the programme as viewers get it. If two origins have set too much between them, the markers that were set first are left out.
func (p programme) fitted() programme {
	for len(p.Markers) > maxMarkers || len(p.Markers) > 0 && len(p.notes()) > programmeRoom {
		p.Markers = p.Markers[1:]
	}
	if len(p.notes()) > programmeRoom {
		p.Announcement = announcement{}
	}
	p.Markers = slices.SortedStableFunc(slices.Values(p.Markers), func(a, b marker) int { return cmp.Compare(a.TimeMS, b.TimeMS) })
	return p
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
