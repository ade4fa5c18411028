package archive_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

const answered, unavailable, busy = 0, 1, 2

// page asks a keeper as a browser does.
type page struct {
	t testing.TB
	net.Conn
}

func (h *host) openPage(from string) page {
	own, keepers := net.Pipe()
	go h.peer.ServeTab(keepers, netip.AddrPortFrom(netip.MustParseAddr(from), 1), func(int) bool { return true })
	h.swarm.t.Cleanup(func() { own.Close() })
	return page{h.swarm.t, own}
}

func (p page) ask(request string) (kind byte, body []byte) {
	p.t.Helper()
	_, err := fmt.Fprintln(p, request)
	must(p.t, err)
	var size uint32
	must(p.t, binary.Read(p, binary.BigEndian, &size))
	body = make([]byte, size)
	_, err = io.ReadFull(p, body)
	must(p.t, err)
	return body[0], body[1:]
}

// recording is a show of run 7, in both pictures.
type recording struct {
	*swarm
	bytes map[string][]byte // by the names that pages ask for
}

func (r recording) moment(seq uint64) unit.Instant {
	return unit.Instant(1e18).Add(time.Duration(seq) * time.Second)
}

func (r recording) sign(seq uint64, withSmall bool) {
	h, name := chunk.Header{Run: 7, Seq: seq, Time: r.moment(seq)}, catalogue.ChunkName(7, seq)
	r.bytes[name] = noise(25_000)
	if withSmall {
		r.bytes[name+archived.SmallSuffix] = noise(4000)
		r.origin.origin.Small(h, r.bytes[name+archived.SmallSuffix])
	}
	r.origin.origin.Unshown(chunk.Signer{Key: r.origin.cfg.Key}.Chunk(h, [][]byte{r.bytes[name]}))
}

// record archives the chunks 1 to 4, of which the last has no small picture, as in an earlier release's archive. Chunk 9 is from off air.
// It then starts a server, and waits until that holds the show.
func record(t *testing.T) (r recording, server *host) {
	r = recording{newSwarm(t, 3), map[string][]byte{}}
	r.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: r.moment(8), To: r.moment(12), Clock: 7}, Last: 11})
	r.sign(9, true)
	for seq := uint64(1); seq <= 4; seq++ {
		r.sign(seq, seq < 4)
	}
	for seq := uint64(1); seq <= 4; seq++ {
		r.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, seq))
	}
	server = r.addKeeper(func(h *host) { h.wholeShow = true })
	r.await("the server holds the show", func() bool {
		k := server.peer.Status().Keeper
		return k != nil && k.Replay != nil && k.Replay.Held != nil && k.Replay.Held.Full == 4 && k.Replay.Held.Small == 3
	})
	return r, server
}

func (r recording) checkSecond(name string, answer []byte) {
	r.t.Helper()
	if data, _, err := archived.Open(identity.Key(r.link.Key), name, answer); err != nil || !bytes.Equal(data, r.bytes[name]) {
		r.t.Errorf("%s is not what the origin made: %v", name, err)
	}
}

func TestTheReplayHasBothPicturesOfWhatWasOnAirAndOutlivesTheOrigin(t *testing.T) {
	r, server := record(t)
	r.origin.stop()
	check := func(h *host) {
		p := h.openPage("198.18.0.1")
		for seq := uint64(1); seq <= 9; seq++ {
			for _, suffix := range []string{"", archived.SmallSuffix} {
				name := catalogue.ChunkName(7, seq) + suffix
				if seq > 4 || r.bytes[name] == nil {
					if kind, _ := p.ask(name); kind != unavailable {
						t.Errorf("%s has the answer %d", name, kind)
					}
					continue
				}
				r.await(name, func() bool {
					kind, body := p.ask(name)
					if kind == answered {
						r.checkSecond(name, body)
					}
					return kind == answered
				})
			}
		}
	}
	check(r.keepers[0]) // it was not on the stream, and gets the small picture from the server
	for _, h := range r.keepers {
		h.stop()
	}
	server.start()
	r.await("the server has read its disk", func() bool { return server.peer.ReplayLoad() != nil })
	check(server)

	p := server.openPage("198.18.0.1")
	one, two := catalogue.ChunkName(7, 1), catalogue.ChunkName(7, 2)
	_, small := p.ask(one + archived.SmallSuffix)
	_, other := p.ask(two + archived.SmallSuffix)
	_, full := p.ask(one)
	entry := func(answer []byte) int { return 4 + int(binary.BigEndian.Uint32(answer)) }
	for what, forged := range map[string][]byte{
		"another second":   append(bytes.Clone(small[:entry(small)]), other[entry(other):]...),
		"another byte":     append(bytes.Clone(small[:len(small)-1]), ^small[len(small)-1]),
		"the full picture": full,
		"nothing":          small[:entry(small)],
	} {
		if _, _, err := archived.Open(identity.Key(r.link.Key), one+archived.SmallSuffix, forged); err == nil {
			t.Errorf("%s passes for the small picture", what)
		}
	}
}

// The show turns out to have been off air for the fourth second alone, whose last sound the small picture of the fifth has.
func TestNoSmallPictureBringsTheSoundOfASecondFromOffAir(t *testing.T) {
	r, server := record(t)
	r.sign(5, true)
	r.sign(6, true)
	r.await("the server holds both pictures", func() bool { return server.peer.Status().Keeper.Replay.Held.Small == 5 })
	client, err := archive.Dial(t.Context(), r.link, nil, "")
	must(t, err)
	defer client.Close()
	dir := t.TempDir()
	host := func(seconds, small int) {
		r.await("the show at a web host", func() bool {
			hosted, err := client.WriteShow(t.Context(), identity.Key(r.link.Key), dir)
			return err == nil && hosted.Doubt == nil && hosted.Seconds == seconds && hosted.Small >= small
		})
	}
	host(6, 5)
	p := server.openPage("198.18.0.1")
	var outdated []byte
	joined := func(list []byte) int {
		survey := archived.NewSurvey(identity.Key(r.link.Key))
		must(t, errors.Join(survey.Add("one", outdated), survey.Add("other", list)))
		return len(survey.Show(nil))
	}
	r.await("the server to list all", func() bool { _, outdated = p.ask("list"); return joined(outdated) == 6 })

	log := decision.Set{}.WithEndOn(7, r.moment(4), true).WithEndOn(7, r.moment(5), false)
	for _, d := range log.WithMissed(r.moment(7), log.OffAir()[0], log.OffAir()[0], 6).All() {
		decided, err := catalogue.SettingOf(d).Decision()
		must(t, err)
		must(t, r.origin.origin.Record(decided))
	}
	r.await("the server to hear of it", func() bool { kind, _ := p.ask(catalogue.ChunkName(7, 4)); return kind == unavailable })
	r.await("its list to overrule an outdated one", func() bool { _, list := p.ask("list"); return joined(list) == 5 })
	host(5, 4)
	r.await("the web host's list to do so", func() bool {
		hosted, err := client.WriteShow(t.Context(), identity.Key(r.link.Key), dir)
		if err != nil {
			return false
		}
		list, err := os.ReadFile(filepath.Join(dir, hosted.Lists[0]+archive.HostedSuffix))
		return err == nil && joined(list) == 5
	})
	next := catalogue.ChunkName(7, 5)
	for name, served := range map[string]bool{next: true, next + archived.SmallSuffix: false, catalogue.ChunkName(7, 6) + archived.SmallSuffix: true} {
		kind, _ := p.ask(name)
		_, err := os.Stat(filepath.Join(dir, name+archive.HostedSuffix))
		if (kind == answered) != served || (err == nil) != served {
			t.Errorf("for %s, the server answers %d, and the web host: %v", name, kind, err)
		}
	}
}

func TestAKeeperServesPagesByItsUploadAndNotByTheirNumber(t *testing.T) {
	r, wide := record(t)
	name := catalogue.ChunkName(7, 1)
	for i := range 100 {
		if kind, _ := wide.openPage("198.18.0.1").ask(name); kind != answered {
			t.Fatalf("page %d of one address has the answer %d", i, kind)
		}
	}
	narrow := r.addKeeper(func(h *host) { h.cfg.Spare = func() float64 { return 0.3 } })
	r.await("the narrow keeper runs", func() bool { return narrow.peer.ReplayLoad() != nil })
	seated, late := narrow.openPage("198.18.0.1"), narrow.openPage("198.18.0.2")
	r.await("one page has the seat, and the other is told", func() bool {
		first, _ := seated.ask(name)
		second, _ := late.ask(name)
		return first == answered && second == busy && narrow.peer.ReplayLoad().Waiting == 1
	})
	if kind, _ := late.ask("list"); kind != answered {
		t.Errorf("a full keeper's list has the answer %d", kind)
	}
	seated.Close()
	r.await("the other is let in", func() bool { kind, _ := late.ask(name); return kind == answered })
}

func TestTheShowIsWrittenForAWebHostAndMendedOnTheNextRun(t *testing.T) {
	r, _ := record(t)
	client, err := archive.Dial(t.Context(), r.link, nil, "")
	must(t, err)
	defer client.Close()
	dir := t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name+archive.HostedSuffix) }
	offAir := path(catalogue.ChunkName(7, 9))
	for run := range 2 {
		var hosted archive.HostedShow
		r.await("a complete list", func() bool {
			hosted, err = client.WriteShow(t.Context(), identity.Key(r.link.Key), dir)
			return err == nil && hosted.Doubt == nil && hosted.Small == 3
		})
		if hosted.Seconds != 4 || hosted.Lacking != 0 || len(hosted.Lists) < 3 {
			t.Errorf("run %d wrote %+v", run, hosted)
		}
		for name := range r.bytes {
			if answer, err := os.ReadFile(path(name)); (err == nil) == (name[0] == '9') {
				t.Errorf("run %d, %s: %v", run, name, err)
			} else if err == nil {
				r.checkSecond(name, answer)
			}
		}
		must(t, os.WriteFile(offAir, []byte("an earlier run's"), 0o600))
		must(t, os.Truncate(path(catalogue.ChunkName(7, 2)), 1000))
	}
}

func TestTheReplaysSecondsLeaveANearlyFullDriveToTheShelves(t *testing.T) {
	r, _ := record(t)
	var others atomic.Int64
	server := r.addKeeper(func(h *host) {
		h.wholeShow = true
		h.cfg.DriveBytes = func(string) (int64, int64, error) { return 1e9, 1e9 - others.Load(), nil }
	})
	bytesAre := func(wanted func(int64) bool) func() bool {
		return func() bool {
			k := server.peer.Status().Keeper
			return k != nil && k.Replay != nil && wanted(k.Replay.Bytes)
		}
	}
	r.await("the server keeps seconds", bytesAre(func(n int64) bool { return n > 0 }))
	others.Store(9e8)
	r.await("it has given their room back", bytesAre(func(n int64) bool { return n == 0 }))
}

// The web host may come to have the last copy of a second.
func TestWritingTheShowAgainLosesNoSecondThatTheKeepersLack(t *testing.T) {
	r, _ := record(t)
	client, err := archive.Dial(t.Context(), r.link, nil, "")
	must(t, err)
	defer client.Close()
	origin, dir := identity.Key(r.link.Key), t.TempDir()
	var hosted archive.HostedShow
	write := func() bool {
		hosted, err = client.WriteShow(t.Context(), origin, dir)
		return err == nil && hosted.Doubt == nil
	}
	r.await("a complete list", write)

	data := noise(1000)
	shelf, name := store.Describe(data), catalogue.ChunkName(7, 5)
	file := catalogue.File{Name: name, Seq: 5, Time: int64(r.moment(5)), Size: shelf.Size(), Hash: sha256.Sum256(data)}
	entry := catalogue.Sign(r.origin.cfg.Key, catalogue.Position{Run: 1}, &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}, Shelves: []catalogue.Shelf{{ID: shelf.ID(), Size: shelf.Size()}}})
	path := filepath.Join(dir, name+archive.HostedSuffix)
	must(t, os.WriteFile(path, append(archived.Head(entry), data...), 0o600))
	whole := write()
	if _, err := os.Stat(path); whole || err != nil {
		t.Errorf("with a second that no keeper lists, it wrote %+v, and that second: %v", hosted, err)
	}
}
