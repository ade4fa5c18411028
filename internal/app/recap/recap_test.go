package recap

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/app/fleet"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// began is the time that the tests count their seconds from.
const began = 1_800_000_000

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// origin is one process. Its totals trail as the census's do.
type origin struct {
	*Recorder
	open   []Sums
	totals Sums
}

func startOrigin(book *Book, backup bool) *origin {
	return &origin{Recorder: NewRecorder(book, backup, !backup && len(book.pages) == 0)}
}

// act takes a look in each second, with the same audience. It is off air if there is a warning.
func (o *origin) act(from, to int64, people People, warnings ...string) {
	for second := from; second < to; second++ {
		var sums Sums
		if len(warnings) == 0 {
			sums = Sums{Owed: people.all(), Lost: people.all() - people.Full, Small: people.Small}
		}
		o.open = append(o.open, sums)
		if len(o.open) > tuning.CountSeconds {
			o.totals.add(o.open[0], 1)
			o.open = o.open[1:]
		}
		o.Look(Look{Second: began + second, OnAir: len(warnings) == 0, People: &people, Totals: o.totals, Warnings: warnings})
	}
}

func (o *origin) end(at int64) { o.act(at, at+10, People{}, "ended") }

func server(name, run string, state fleet.State, bytes uint64) []fleet.Server {
	return []fleet.Server{{Key: name, Peer: name, Run: run, Own: true, State: state, Figures: fleet.Figures{Name: name, Given: fleet.Given{Bytes: bytes, FullS: bytes, Most: 1}}}}
}

func wantIncidents(t *testing.T, r Report, want string) {
	t.Helper()
	var got []string
	for _, in := range r.Incidents {
		got = append(got, strings.TrimSpace(fmt.Sprintf("%s %d-%d dark=%d gone=%d %v %s", in.Kind, in.From-began, in.To-began, in.DarkS, in.ServersGone, in.Warnings, in.Origin)))
	}
	if strings.Join(got, "; ") != want {
		t.Errorf("the incidents are %q, want %s", got, want)
	}
}

func TestEachLossHasItsTimeAndWhatWasSeenThen(t *testing.T) {
	book := NewBook()
	o := startOrigin(book, false)
	o.act(-100, 0, People{Full: 5000}, "no source yet")
	o.Servers(began, server("a", "1", fleet.Up, 1), true)
	o.act(0, 100, People{Full: 700, Small: 300})
	o.Servers(began+97, server("a", "1", fleet.Silent, 9), true)
	o.act(100, 110, People{Full: 700, Small: 300, Behind: 100})
	o.Servers(began+110, server("later", "1", fleet.Up, 1), true)
	o.Servers(began+118, server("later", "1", fleet.Silent, 1), true)
	o.act(110, 203, People{Full: 1000})
	o.act(203, 300, People{Full: 1000}, "encoder-offline")
	o.act(300, 307, People{Full: 1000})
	if r := book.Report(nil, Window{}); !r.OpenEnded && r.To > began+203 {
		t.Error("a show that is on air is called whole")
	}
	o.end(307)
	r := book.Report(nil, Window{})
	if r.Sums != (Sums{Owed: 211_000, Lost: 34_000, Small: 33_000}) || r.From != began || r.To != began+307 || r.OnAirS != 210 || r.Peak.all() != 1100 ||
		r.UnknownS+r.UnknownOutsideS != 0 || r.OpenEnded || r.EarlierUnknown {
		t.Errorf("%+v", r)
	}
	wantIncidents(t, r, "dark 100-110 dark=1000 gone=1 []; off-air 203-300 dark=0 gone=0 [encoder-offline]")
}

func TestThoseWhoHaveJustLeftTheQueueAreInThePeakOnce(t *testing.T) {
	book := NewBook()
	r := NewRecorder(book, false, true)
	for second := range int64(20) {
		r.Look(Look{Second: began + second, OnAir: true, People: &People{Full: 11, Queued: 3}, Totals: Sums{Owed: 12 * second}})
	}
	if peak := book.Report(nil, Window{}).Peak; peak != (People{Full: 11, Queued: 1}) {
		t.Errorf("%+v", peak)
	}
}

func TestTheKeysOfAPeakAddUpToTheAudience(t *testing.T) {
	book := NewBook()
	startOrigin(book, false).act(0, 30, People{Full: 5, Small: 3, ByNeed: 2})
	r := book.Report(nil, Window{})
	for _, part := range []any{r, r.Points[0]} {
		var got struct {
			Peak   map[string]int
			ByNeed int `json:"peak_by_need"`
		}
		text, err := json.Marshal(part)
		must(t, err)
		must(t, json.Unmarshal(text, &got))
		if !reflect.DeepEqual(got.Peak, map[string]int{"full": 5, "small": 3, "behind": 0, "queued": 0}) || got.ByNeed != 2 {
			t.Errorf("%+v", got)
		}
	}
}

func TestAPauseAndACrashAreUnknown(t *testing.T) {
	book, people := NewBook(), People{Full: 10}
	o := startOrigin(book, false)
	o.act(0, 50, people)
	o.act(80, 102, people)
	o = startOrigin(book, false)
	o.act(120, 150, people)
	r := book.Report(nil, Window{})
	wantIncidents(t, r, "unknown 45-80 dark=0 gone=0 []; unknown 95-120 dark=0 gone=0 [] restart")
	if r.UnknownS != 60 || r.Owed != 10*r.OnAirS || !r.OpenEnded {
		t.Errorf("%+v", r)
	}
}

func TestNoSecondIsCountedByBothOrigins(t *testing.T) {
	for offset := range int64(onAirSpan) {
		book := NewBook()
		first, backup := startOrigin(book, false), startOrigin(book, true)
		first.act(0, 50, People{Full: 100})
		first.act(50, 100, People{Full: 40})
		backup.act(50+offset, 200, People{Full: 100})
		backup.end(200)
		r := book.Report(nil, Window{})
		if r.Owed > 100*200 || r.Owed < 100*(200-onAirSpan) || r.Peak.all() != 100 || r.UnknownS < 40+offset || r.Incidents[len(r.Incidents)-1].Kind != Parted {
			t.Errorf("with an offset of %d s: %+v", offset, r)
		}
		if end := r.Incidents[len(r.Incidents)-1].To - began; end < 100 || end >= 100+2*onAirSpan {
			t.Errorf("with an offset of %d s, the audience is called whole again from second %d", offset, end)
		}
	}
}

func TestAServersRunCountsOnceAndAnOriginThatIsCutOffMissesNobody(t *testing.T) {
	book := NewBook()
	first, backup := startOrigin(book, false), startOrigin(book, true)
	first.act(0, 50, People{Full: 100})
	first.act(50, 100, People{})
	backup.act(51, 100, People{Full: 100})
	first.Servers(began, server("a", "1", fleet.Up, 100), true)
	backup.Servers(began, server("a", "1", fleet.Up, 100), false)
	first.Servers(began+57, server("a", "1", fleet.Silent, 500), true)
	backup.Servers(began+70, server("a", "1", fleet.Stopped, 700), true)
	backup.Servers(began+80, server("a", "2", fleet.Up, 10), true)
	got := book.Report(server("a", "2", fleet.Up, 30), Window{}).List
	if len(got) != 1 || got[0].Bytes != 730 || got[0].Went != 1 || got[0].LastWent.How != fleet.Stopped {
		t.Errorf("%+v", got)
	}
}

func TestClonesAreListedApartAndASlowRestartIsOneFailure(t *testing.T) {
	book := NewBook()
	o := startOrigin(book, false)
	list := append(server("a", "1", fleet.Up, 20), server("a", "2", fleet.Up, 10)...)
	b := &list[1]
	b.Name, b.Copy, b.Cloned = "b", "2", true
	o.Servers(began, list, true)
	b.State = fleet.Silent
	o.Servers(began+10, list, true)
	b.State, b.Run, b.Restarted, b.Given.Bytes = fleet.Up, "3", true, 1
	o.Servers(began+40, list, true)
	got := book.Report(list, Window{}).List
	if len(got) != 2 || got[0].Went != 0 || got[1].Name != "b" || got[1].Went != 1 || got[1].Bytes != 11 {
		t.Errorf("%+v", got)
	}
}

func TestMadeUpServersFillNeitherTheBookNorTheReport(t *testing.T) {
	book := NewBook()
	o := startOrigin(book, false)
	for i := range maxVolunteerNotes + 100 {
		stranger := server(fmt.Sprint(i), "1", fleet.Up, 1000)
		stranger[0].Own = false
		o.Servers(began, stranger, true)
	}
	o.Servers(began, server("own", "1", fleet.Up, 1), true)
	r := book.Report(nil, Window{})
	if len(book.pages) != maxVolunteerNotes+1 || len(r.List) != maxVolunteers+1 || r.List[0].Name != "own" || !r.VolunteersLeftOut {
		t.Errorf("%d records and %d servers, first %+v", len(book.pages), len(r.List), r.List[0])
	}
}

func TestALongShowHasFewPointsAndAWindowHasThemAll(t *testing.T) {
	book := NewBook()
	startOrigin(book, false).act(0, 24*3600, People{Full: 10})
	r := book.Report(nil, Window{})
	var sum Sums
	for _, p := range r.Points {
		sum.add(p.Sums, 1)
	}
	zoomed := book.Report(nil, Window{began + 600, began + 700})
	if len(r.Points) > chartPoints || sum != r.Sums || len(zoomed.Points) != 100/onAirSpan || zoomed.Sums != r.Sums {
		t.Errorf("%d points with %+v of %+v, and %d in the window", len(r.Points), sum, r.Sums, len(zoomed.Points))
	}
}

func TestTheFileLosesOnlyItsDamagedLines(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	must(t, err)
	defer dir.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	path, book := filepath.Join(dir.Path, datadir.EventFile), NewBook()
	startOrigin(book, false).act(0, 55, People{Full: 10})
	must(t, os.Mkdir(path, 0o700))
	book.Keep(ended, dir)
	if r := book.Report(nil, Window{}); !r.Loading || !r.Unsaved || r.Owed != 500 {
		t.Errorf("with a failing disk: %+v", r)
	}
	must(t, os.Remove(path))
	book.Keep(ended, dir)

	text, err := os.ReadFile(path)
	must(t, err)
	lines := bytes.SplitAfter(text[:len(text)-9], []byte("\n"))
	lines[2] = bytes.Replace(lines[2], []byte(`"owed_s":50`), []byte(`"owed_s":90`), 1)
	lines[4] = append(make([]byte, 10_000), '\n')
	must(t, os.WriteFile(path, bytes.Join(append(lines[:1:1], lines...), nil), 0o600))
	book = NewBook()
	book.Keep(ended, dir)
	startOrigin(book, false).act(50, 60, People{Full: 10})
	book.Keep(ended, dir)

	book = NewBook()
	book.Keep(ended, dir)
	if r := book.Report(nil, Window{}); r.Owed != 400 || r.UnknownS != 15 || r.Loading || r.Unsaved {
		t.Errorf("%+v", r)
	}
}

func TestTwoOriginsGiveTheSameReportOverALossyLineAndAfterALostDisk(t *testing.T) {
	block, err := aes.NewCipher(make([]byte, 32))
	must(t, err)
	sealer, err := cipher.NewGCMWithRandomNonce(block)
	must(t, err)
	var ends [2]*Exchange
	var sent int
	random, addr := rand.New(rand.NewPCG(1, 1)), netip.MustParseAddrPort("192.0.2.1:7400")
	start := func(i int) {
		ends[i] = NewExchange(NewBook(), sealer, nil, func(_ datagram.Path, data []byte) {
			sent++
			if len(data) > wire.MaxDatagram {
				t.Fatalf("a letter has %d bytes", len(data))
			}
			if random.IntN(4) == 0 {
				data[1+random.IntN(len(data)-1)]++
			}
			ends[1-i].Receive(datagram.Datagram{Data: data})
		})
	}
	settle := func() {
		t.Helper()
		for range 40 {
			sent = 0
			for _, x := range ends {
				for len(x.inbox) > 0 {
					x.read(<-x.inbox, addr)
				}
				x.offer(addr)
			}
		}
		one, other := ends[0].book.Report(nil, Window{}), ends[1].book.Report(nil, Window{})
		if !reflect.DeepEqual(one, other) || one.Owed != 2*3595*1e6 || len(one.List) != 1 || sent != len(ends) {
			t.Errorf("they have %d s and %d s, and still send %d letters a second", one.Owed, other.Owed, sent)
		}
	}
	start(0)
	start(1)
	startOrigin(ends[0].book, false).act(0, 3600, People{Full: 1e6})
	backup := startOrigin(ends[1].book, true)
	backup.act(3600, 7200, People{Full: 1e6})
	backup.Servers(began, server(strings.Repeat("🌑", 64), "1", fleet.Up, 1), true)
	settle()
	start(0)
	settle()
}

func BenchmarkReportOfAFullBook(b *testing.B) {
	book := NewBook()
	startOrigin(book, false).act(0, maxRecords*onAirSpan, People{Full: 1e6})
	for b.Loop() {
		book.Report(nil, Window{})
	}
}
