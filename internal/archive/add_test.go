package archive_test

import (
	"context"
	"crypto/sha256"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/base/lacking"
	"umbra/internal/net/invite"
)

var longAgo = time.Unix(1_700_000_000, 0)

// adder is one station, which keeps its receipt from one job to the next.
type adder struct {
	*swarm
	receipt string
}

func newAdder(t *testing.T) adder {
	return adder{newSwarm(t, 3), filepath.Join(t.TempDir(), "receipt")}
}

// write puts a frame in a folder named "night" below dir, and returns that folder.
func (a adder) write(dir, content string, at time.Time) string {
	night := filepath.Join(dir, "night")
	must(a.t, os.MkdirAll(night, 0o700))
	must(a.t, os.WriteFile(filepath.Join(night, "frame.fits"), []byte(content), 0o600))
	must(a.t, os.Chtimes(filepath.Join(night, "frame.fits"), time.Time{}, at))
	return night
}

// run adds the paths, and returns how many bytes it had to add.
func (a adder) run(paths ...string) (total int64) {
	a.t.Helper()
	return a.runJob(station.AddJob{Paths: paths, Receipt: a.receipt})
}

// revert is run for files that may undo a correction.
func (a adder) revert(paths ...string) (total int64) {
	a.t.Helper()
	return a.runJob(station.AddJob{Paths: paths, Receipt: a.receipt, Revert: true})
}

func (a adder) runJob(job station.AddJob) (total int64) {
	a.t.Helper()
	must(a.t, a.addAs(a.t.Context(), a.authority(), job, func(e station.AddEvent) {
		if e.Total != nil {
			total = *e.Total
		}
	}))
	return total
}

func (a adder) list(filter catalogue.Filter) []catalogue.Item {
	a.t.Helper()
	caller, err := archive.Dial(a.t.Context(), a.link, nil, "")
	must(a.t, err)
	defer caller.Close()
	items, err := client.List(a.t.Context(), caller, filter)
	must(a.t, err)
	return items
}

// expectVersions checks that the archive lists just these contents, newest first.
func (a adder) expectVersions(contents ...string) []catalogue.Item {
	a.t.Helper()
	items := a.list(catalogue.Filter{})
	if !slices.EqualFunc(items, contents, func(it catalogue.Item, content string) bool { return it.Hash == sha256.Sum256([]byte(content)) }) {
		a.t.Fatalf("the archive lists %d versions, which are not %q", len(items), contents)
	}
	return items
}

func TestFilesOfOneNameSizeAndTimeAreAllArchived(t *testing.T) {
	a := newAdder(t)
	first, second := a.write(t.TempDir(), "card 1", longAgo), a.write(t.TempDir(), "card 2", longAgo)
	a.run(first, second, first)
	a.expectVersions("card 2", "card 1")
	if again := a.run(first, second); again != 0 {
		t.Errorf("the same command added %d bytes again", again)
	}
	a.run(a.write(filepath.Dir(first), "edited", longAgo), second)
	a.expectVersions("edited", "card 2", "card 1")
}

func TestTheVersionAddedLastIsTheNewest(t *testing.T) {
	a, dir, out := newAdder(t), t.TempDir(), t.TempDir()
	a.run(a.write(dir, "wrong", longAgo.AddDate(100, 0, 0)))
	must(t, a.getInto(out, a.link)[frame])
	a.origin.stop()
	a.origin.start()
	a.awaitKeepers(3)
	a.run(a.write(dir, "right", longAgo))
	a.expectVersions("right", "wrong")

	// A second fetch into the same folder moves the older version aside.
	for _, err := range a.getInto(out, a.link) {
		must(t, err)
	}
	sameFile(t, filepath.Join(out, frame), []byte("right"))

	a.run(a.write(dir, "other", longAgo))
	a.revert(a.write(dir, "right", longAgo))
	a.expectVersions("right", "other", "wrong")

	corrected := longAgo.Add(-time.Hour)
	a.run(a.write(dir, "right", corrected))
	if got := a.expectVersions("right", "other", "wrong")[0].Time; got != corrected.UnixNano() {
		t.Errorf("the corrected time is listed as %v", time.Unix(0, got))
	}
	for at, content := range map[time.Time]string{longAgo: "other", corrected: "right"} {
		if items := a.list(catalogue.Filter{From: at.UnixNano(), To: at.UnixNano()}); len(items) != 1 || items[0].Hash != sha256.Sum256([]byte(content)) {
			t.Errorf("the list for %v has %d items, and not just %q", at, len(items), content)
		}
	}
}

// disturb adds a frame, and calls change when its bytes have left the station.
func (a adder) disturb(dir string, change func(path string)) error {
	night := a.write(dir, "before", longAgo)
	once := sync.OnceFunc(func() { change(filepath.Join(night, "frame.fits")) })
	return a.addAs(a.t.Context(), a.authority(), station.AddJob{Paths: []string{night}, Receipt: a.receipt}, func(e station.AddEvent) {
		if e.Event == "sent" {
			once()
		}
	})
}

func TestAFileEditedWhileItIsSentIsReadAgain(t *testing.T) {
	a, dir := newAdder(t), t.TempDir()
	must(t, a.disturb(dir, func(string) {
		time.Sleep(30 * time.Millisecond) // longer than one step of the clock for change times
		a.write(dir, "edited", longAgo)
	}))
	a.expectVersions("edited")
}

func TestAFileThatDisappearsFailsTheJobUnlessItWasRenamed(t *testing.T) {
	a := newAdder(t)
	if a.disturb(t.TempDir(), func(path string) { must(t, os.Remove(path)) }) == nil {
		t.Error("the job succeeded without its file")
	}
	must(t, a.disturb(t.TempDir(), func(path string) { must(t, os.Rename(path, path+".done")) }))
	if name := a.expectVersions("before")[0].Path(); name != frame+".done" {
		t.Errorf("it is archived as %s", name)
	}
}

func TestAFailedFileIsNotHiddenByAnotherOfItsName(t *testing.T) {
	a := newAdder(t)
	tooLarge := a.write(t.TempDir(), "", longAgo)
	if err := os.Truncate(filepath.Join(tooLarge, "frame.fits"), station.MaxFileBytes+1); err != nil {
		lacking.Skip(t, "this disk has no sparse files: %v", err)
	}
	job := station.AddJob{Paths: []string{tooLarge, a.write(t.TempDir(), "sound", longAgo)}, Receipt: a.receipt}
	if a.addAs(t.Context(), a.authority(), job, func(station.AddEvent) {}) == nil {
		t.Error("the job succeeded with a file left out")
	}
	a.expectVersions("sound")
}

func TestAWatchThatIsStoppedWithFilesLeftFails(t *testing.T) {
	a := newAdder(t)
	job := station.AddJob{Telescope: "east", Paths: []string{a.write(t.TempDir(), "frame", longAgo)}, Receipt: a.receipt, Watch: true}
	for place, add := range map[string]func(context.Context, func(station.AddEvent)) error{
		"a station": func(ctx context.Context, emit func(station.AddEvent)) error {
			return a.addAs(ctx, a.authority(), job, emit)
		},
		"the origin": func(ctx context.Context, emit func(station.AddEvent)) error {
			return archive.AddAtOrigin(ctx, a.origin.cfg.Dir, job, emit)
		},
	} {
		ctx, stop := context.WithCancel(t.Context())
		err := add(ctx, func(e station.AddEvent) {
			if e.Event == "waiting" {
				stop()
			}
		})
		if stop(); err == nil {
			t.Errorf("a watch at %s succeeded before its file was archived", place)
		}
	}
}

// renaming is a socket on which the origin's name resolves as the test says.
type renaming struct {
	rpc.Socket
	origin *atomic.Pointer[netip.AddrPort]
}

func (r renaming) Resolve(_ context.Context, addresses []invite.Address) (found []netip.AddrPort, _ error) {
	for range addresses {
		found = append(found, *r.origin.Load())
	}
	return found, nil
}

func TestAStationFollowsTheOriginsNameToANewAddress(t *testing.T) {
	a := newAdder(t)
	socket, closeSocket, err := rpc.OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer closeSocket()
	// The name's old address now belongs to a keeper, which lacks the origin's key.
	var address atomic.Pointer[netip.AddrPort]
	address.Store(new(a.keepers[0].addr.AddrPort()))
	authority := a.authority()
	authority.Link.Keepers = []invite.Address{invite.AddressOf(*address.Load())}
	caller, err := archive.DialFrom(t.Context(), renaming{socket, &address}, authority.Link, authority.Key)
	must(t, err)
	defer caller.Close()
	address.Store(new(a.origin.addr.AddrPort()))

	depositor := authority.Depositor(caller.Remote)
	depositor.Pause, depositor.Timeout = tick/3, patience/3
	job := station.AddJob{Telescope: "east", Paths: []string{a.write(t.TempDir(), "frame", longAgo)}, Receipt: a.receipt}
	must(t, station.Add(t.Context(), job, authority.Link, depositor, func(station.AddEvent) {}))
	a.expectVersions("frame")
}

// Cards often hold the same settings file, each with a time of its own.
func TestFilesOfOneNameAndContentAreAddedOnce(t *testing.T) {
	a := newAdder(t)
	var cards []string
	for i := range 3 {
		cards = append(cards, a.write(t.TempDir(), "same", longAgo.Add(time.Duration(i)*time.Hour)))
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	archived := 0
	must(t, a.addAs(ctx, a.authority(), station.AddJob{Paths: cards, Receipt: a.receipt}, func(e station.AddEvent) {
		if e.Event == "archived" {
			if archived++; archived > len(cards) {
				stop()
			}
		}
	}))
	if got := a.expectVersions("same")[0].Time; got != longAgo.Add(2*time.Hour).UnixNano() {
		t.Errorf("it is listed with the time %v, which is not the last card's", time.Unix(0, got))
	}
	if again := a.run(cards...); again != 0 {
		t.Errorf("the same command added %d bytes again", again)
	}
}

func TestRevertingReplacesAVersionFromAnotherReceipt(t *testing.T) {
	a := newAdder(t)
	other := adder{a.swarm, filepath.Join(t.TempDir(), "receipt")}
	mine, theirs := a.write(t.TempDir(), "mine", longAgo), a.write(t.TempDir(), "theirs", longAgo)
	a.run(mine)
	other.run(theirs)
	a.revert(mine)
	a.expectVersions("mine", "theirs")

	job := station.AddJob{Telescope: "east", Paths: []string{theirs}, Receipt: other.receipt, Revert: true}
	must(t, archive.AddAtOrigin(t.Context(), a.origin.cfg.Dir, job, func(station.AddEvent) {}))
	a.expectVersions("theirs", "mine")

	// The newest version has these bytes and this time, whoever added it.
	adder{a.swarm, filepath.Join(t.TempDir(), "receipt")}.revert(mine)
	if again := a.run(mine); again != 0 {
		t.Errorf("the newest version's %d bytes were added again", again)
	}
}

func TestAStationWaitsForABusyOriginBeyondItsPatience(t *testing.T) {
	a := newAdder(t)
	authority := a.authority()
	caller, err := archive.Dial(t.Context(), authority.Link, authority.Key, "")
	must(t, err)
	defer caller.Close()
	depositor := authority.Depositor(caller.Remote)
	register, refusals := depositor.Register, 0
	depositor.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
		if refusals++; refusals <= 4 {
			return rpc.RegisterReply{}, rpc.ErrBusy
		}
		return register(ctx, e)
	}
	depositor.Pause, depositor.Timeout = tick/3, 0
	told := ""
	job := station.AddJob{Telescope: "east", Paths: []string{a.write(t.TempDir(), "frame", longAgo)}, Receipt: a.receipt}
	must(t, station.Add(t.Context(), job, authority.Link, depositor, func(e station.AddEvent) { told += e.Error }))
	if !strings.Contains(told, "the origin is busy") {
		t.Errorf("the station said %q", told)
	}
	a.expectVersions("frame")
}

func TestACardWhoseClockIsAheadKeepsItsPlaceInTheOrder(t *testing.T) {
	a := newAdder(t)
	a.run(a.write(t.TempDir(), "card 1", longAgo.AddDate(100, 0, 0)), a.write(t.TempDir(), "card 2", longAgo))
	a.expectVersions("card 2", "card 1")
}

func TestFetchingIntoOneFolderFollowsANameThatGoesBackAndForth(t *testing.T) {
	a, dir, out := newAdder(t), t.TempDir(), t.TempDir()
	for _, content := range []string{"one", "two", "one", "two", "three"} {
		a.revert(a.write(dir, content, longAgo))
		for _, err := range a.getInto(out, a.link) {
			must(t, err)
		}
		sameFile(t, filepath.Join(out, frame), []byte(content))
	}
}

func TestAFinishedJobNeedsNoOriginToRunAgain(t *testing.T) {
	a := newAdder(t)
	night := a.write(t.TempDir(), "frame", longAgo)
	a.run(night)
	a.origin.stop()
	a.run(night)
}
