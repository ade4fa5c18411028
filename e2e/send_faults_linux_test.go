package e2e

// Numbered frames from two senders, followed through two origins to a viewer and the archive, under a seeded schedule of faults and decisions.

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
	"umbra/internal/stream/media"
)

// framesPerSite is how far apart two cameras' first numbers are.
const framesPerSite = 30000

// fieldSite is a numberedCamera and its sender.
type fieldSite struct {
	name, folder     string
	firstFrame       int
	group            int         // frames from one keyframe to the next
	firstStamp       media.Ticks // of that frame
	newest           int         // the last frame that was seen on its disk
	line             *droppingLine
	sender, encoder  *process
	began            time.Time
	wanted, unwanted []stretch // frames that must be archived, and ones from off air
}

// picturesIn returns the timestamps in the sender's files that match a pattern. A file may be unfinished, or have just gone.
func (s *fieldSite) picturesIn(pattern string) (stamps []media.Ticks) {
	files, _ := filepath.Glob(filepath.Join(s.folder, pattern))
	for _, file := range files {
		rest, _ := os.ReadFile(file)
		for last := []byte(nil); len(rest) >= 8 && int(binary.BigEndian.Uint32(rest)) <= len(rest); {
			box := rest[:binary.BigEndian.Uint32(rest)]
			pictures, _, _ := media.ParseFragment(slices.Concat(last, box))
			for _, p := range pictures {
				stamps = append(stamps, p.DTS)
			}
			last, rest = box, rest[len(box):]
		}
	}
	return stamps
}

func (s *fieldSite) framesIn(pattern string) (frames []int) {
	for _, stamp := range s.picturesIn(pattern) {
		frames = append(frames, s.firstFrame+int(math.Round((stamp-s.firstStamp).Duration().Seconds()*clipFPS)))
	}
	return frames
}

// arrived returns the last frame that has surely been made by now, however busy the computer is.
func (s *fieldSite) arrived() int {
	s.newest = slices.Max(append(s.framesIn("tapes/*/0*"), s.newest))
	return s.newest
}

// recorded returns the last frame of the last second that is surely over.
func (s *fieldSite) recorded() int { return s.startOf(s.arrived(), clipFPS) - 1 }

// unmade returns the first frame that is surely yet to be made. Some versions of ffmpeg read the first half second at once.
func (s *fieldSite) unmade() int {
	return s.firstFrame + int((time.Since(s.began).Seconds()+0.6)*clipFPS)
}

// startOf returns the first of the so many frames that one belongs to.
func (s *fieldSite) startOf(frame, frames int) int { return frame - (frame-s.firstFrame)%frames }

func TestEachFrameOfTwoSendersIsArchivedOrKeptThroughFaults(t *testing.T) {
	t.Parallel()
	seeds := uint64(3)
	if os.Getenv("UMBRA_LARGE_TESTS") != "" {
		seeds = 6
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if inOwnNetworkWithNAT(t) {
				sendThroughFaults(t, rand.New(rand.NewPCG(seed, 0)), []int{2, 1, 8}[seed%3])
			}
		})
	}
}

func sendThroughFaults(t *testing.T, dice *rand.Rand, keyframesApart int) {
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two, "--telescope", "east,west")
	origins := []*node{first, startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--telescope", "east,west")}
	acting := func() (i int) {
		eventually(t, "the origins to agree which acts", func() bool {
			a, b := origins[0].pair(), origins[1].pair()
			i = slices.Index([]bool{a.Acting, b.Acting}, true)
			return a.Acting != b.Acting && a.Other != "" && b.Other != ""
		})
		return i
	}
	acting()
	var sites []*fieldSite
	for i, name := range []string{"east", "west"} {
		s := &fieldSite{name: name, folder: t.TempDir(), firstFrame: i * framesPerSite, group: keyframesApart * clipFPS, line: newDroppingLine(t, first)}
		n := startNode(t, umbra(t, "send", s.line.link, "--key", first.Telescopes[i].RTMPURL, "--json", "--data", s.folder, "--rtmp", anyPort))
		s.began = time.Now()
		s.sender, s.encoder, sites = n.process, numberedCameraWith(t, s.firstFrame, keyframesApart, n.RTMPURL), append(sites, s)
		eventually(t, "the first picture", func() bool {
			s.firstStamp = append(s.picturesIn("*/*/0000000001*"), 0)[0]
			return s.firstStamp != 0
		})
	}
	startKeepers(t, first, 3)
	played := arrivals(t, startViewer(t, first.Link))
	film := func(seconds int) {
		until := sites[0].recorded() + seconds*clipFPS
		eventually(t, "more video", func() bool { return sites[0].recorded() >= until })
	}
	// decide makes a decision between two stretches of the chosen site's frames.
	chosen := sites[0]
	decide := func(decision func()) {
		if n := len(chosen.wanted); n > 0 {
			chosen.wanted[n-1].last = chosen.recorded()
		}
		decision()
		chosen.wanted = append(chosen.wanted, stretch{chosen.startOf(chosen.unmade(), chosen.group) + chosen.group, math.MaxInt})
	}
	cut := func() {
		decide(func() {
			chosen = sites[1-slices.Index(sites, chosen)]
			eventually(t, "the cut", func() bool {
				at := origins[acting()]
				code, _ := post(t, at.HTTP+"/control/cut", at.Token, strings.NewReader(`{"name":"`+chosen.name+`"}`))
				return code == 204
			})
			awaitSender(chosen.sender, sender.Live)
		})
	}
	pause := func() {
		decide(func() {
			origins[acting()].control("end", "", 204)
			from := []int{sites[0].unmade(), sites[1].unmade()}
			film(9)
			for i, s := range sites {
				s.unwanted = append(s.unwanted, stretch{from[i], s.arrived()})
			}
			origins[acting()].control("reopen", "", 204)
		})
	}
	restart := func() {
		i := acting()
		origins[i].kill()
		film(1 + dice.IntN(3))
		origins[i] = origins[i].startAgain()
	}
	// split leaves the acting origin alone with the chosen site.
	split := func() {
		port := netip.MustParseAddrPort([]string{one, two}[acting()]).Port()
		shell(t, `nft "table ip split { chain arrive { type filter hook input priority 0
			udp sport { %[2]s } accept; udp dport { %[2]s } accept; th sport %[1]d drop; th dport %[1]d drop; }; }"`, port, strings.Join(chosen.line.ports, ", "))
		film(6 + dice.IntN(4))
		shell(t, "nft delete table ip split")
	}
	duringDrop := func(step func()) func() {
		return func() {
			line := chosen.line
			line.down.Store(true)
			film(1 + dice.IntN(4))
			step()
			film(1 + dice.IntN(4))
			line.down.Store(false)
		}
	}
	steps := []func(){restart, split, duringDrop(cut), duringDrop(pause), duringDrop(restart)}
	dice.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range append([]func(){cut}, steps...) {
		step()
		film(6 + dice.IntN(3))
	}

	chosen.wanted[len(chosen.wanted)-1].last = chosen.recorded()
	last := []int{sites[0].recorded(), sites[1].recorded()}
	for _, s := range sites {
		s.encoder.stop()
	}
	for _, s := range sites {
		awaitSender(s.sender, sender.NoEncoder)
		eventually(t, "nothing to be owed", func() bool { return senderStatus(s.sender).Seconds == 0 })
	}
	seen := framesOf(t, played())
	for i, s := range sites {
		s.check(t, exportedNumbers(t, first.Link, "--telescope", s.name), last[i])
	}
	expectExported(t, seen, exportedWithStandIns(t, first.Link))
}

// framesOf decodes what a viewer got, but for the chunks that depend on one which it missed.
func framesOf(t *testing.T, played []arrival) []int {
	var decoded media.Lineage
	return numbersPlayed(t, slices.DeleteFunc(played, func(c arrival) bool {
		content, err := media.Parse(c.data)
		if err != nil || content.Settings == nil && content.Follows != decoded {
			return true
		}
		decoded = decoded.After(content.Video...)
		return false
	}))
}

// expectExported checks that the show has each played frame, and that each site's frames come once and in order.
func expectExported(t *testing.T, played, show []int) {
	t.Logf("the viewer played %v, and the export has %v", stretchesOf(played), stretchesOf(show))
	if len(played) < len(show)/4 {
		t.Error("the viewer has played too little to judge by")
	}
	if missing := slices.DeleteFunc(played, func(frame int) bool { return slices.Contains(show, frame) }); len(missing) > 0 {
		t.Errorf("the export lacks %v, which were played", stretchesOf(missing))
	}
	next := map[int]int{}
	for _, part := range stretchesOf(show) {
		site := part.first / framesPerSite
		if part.first < next[site] {
			t.Errorf("the export has %v twice, or out of order", part)
		}
		next[site] = part.last + 1
	}
}

// check takes the site's frames in the archive, and one that it has recorded near the end.
func (s *fieldSite) check(t *testing.T, archived []int, last int) {
	aside := s.framesIn("not-wanted/*/*.mp4")
	var lost, unarchived, offAir []int
	for frame := s.firstFrame; frame <= last; frame++ {
		within := func(part stretch) bool { return part.first <= frame && frame <= part.last }
		// A second that follows an unwanted keyframe can be archived, but not exported.
		keyframe := s.startOf(frame, s.group)
		switch isArchived := slices.Contains(archived, frame); {
		case isArchived && slices.ContainsFunc(s.unwanted, within):
			offAir = append(offAir, frame)
		case !isArchived && slices.ContainsFunc(s.wanted, within):
			unarchived = append(unarchived, frame)
		case !isArchived && !slices.Contains(aside, frame) && !slices.Contains(aside, keyframe):
			lost = append(lost, frame)
		}
	}
	t.Logf("%s: %v are archived, %v wanted, and %v from off air", s.name, stretchesOf(archived), s.wanted, s.unwanted)
	if len(lost)+len(unarchived)+len(offAir) > 0 {
		t.Errorf("%s: %v are nowhere, %v are wanted and not archived, and %v are archived from off air", s.name, stretchesOf(lost), stretchesOf(unarchived), stretchesOf(offAir))
	}
	if !slices.Equal(archived, slices.Compact(slices.Sorted(slices.Values(archived)))) {
		t.Errorf("%s: a frame comes twice, or out of order", s.name)
	}
}
