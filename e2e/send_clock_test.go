package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
)

func TestADropsSecondsKeepTheirPlaceBesideAnEndThoughTheOriginsClockIsSet(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	for _, skewS := range []int{3600, -3600} {
		t.Run(fmt.Sprint(skewS), func(t *testing.T) {
			t.Parallel()
			const onAir, offAir, margin = 2, 2, 4 * time.Second
			origin := startOrigin(t)
			for range 3 {
				startKeeper(t, origin.Link)
			}
			line := newDroppingLine(t, origin)
			site := startNode(t, umbra(t, "send", line.link, "--key", origin.RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
			owed := func() int { return senderStatus(site.process).Seconds }
			record := func(firstFrame, seconds int) {
				start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), firstFrame, seconds)+" -c copy -f flv "+site.RTMPURL)).wait()
			}
			awaitSender(site.process, sender.NoEncoder)
			line.down.Store(true)
			record(0, onAir)
			eventually(t, "the sender to have the clip", func() bool { return owed() >= onAir })
			time.Sleep(margin)
			origin.control("end", "", 204)
			wanted := owed()
			time.Sleep(margin)
			record(1000, offAir)
			time.Sleep(2 * margin) // so that it is too late for viewers
			unwanted := owed() - wanted

			origin.stop()
			origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, fmt.Sprintf(`UMBRA_LAB={"skew_s":%d}`, skewS))
			origin.startAgain()
			line.down.Store(false)
			eventually(t, "the clip to be archived", func() bool { return owed() <= unwanted })
			if code := site.stop(); code != 1 {
				t.Errorf("the sender exited with %d, though the dates of the rest are in doubt", code)
			}
			if got := stretchesOf(exportedNumbers(t, origin.Link)); !slices.Equal(got, []stretch{{0, onAir*clipFPS - 1}}) {
				t.Errorf("the export has the frames %v", got)
			}
		})
	}
}

// By the clock that dated the sender's seconds, the cut is an hour in the future.
func TestAReserveGetsItsAnswerThoughItsTelescopeIsCutToOnALaterClock(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	origin := startOrigin(t, "--telescope", "east,west")
	for range 3 {
		startKeeper(t, origin.Link)
	}
	line := newDroppingLine(t, origin)
	site := startNode(t, umbra(t, "send", line.link, "--key", origin.Telescopes[1].RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
	awaitSender(site.process, sender.NoEncoder)
	origin.cutWithCamera(0)
	line.down.Store(true)
	start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 1000, 2)+" -c copy -f flv "+site.RTMPURL)).wait()
	eventually(t, "the sender to have the clip", func() bool { return senderStatus(site.process).Seconds >= 2 })

	origin.stop()
	origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, `UMBRA_LAB={"skew_s":3600}`)
	origin.startAgain()
	origin.cutWithCamera(1)
	line.down.Store(false)
	eventually(t, "the origin to answer for the clip", func() bool { return senderStatus(site.process).Seconds == 0 })
}

// A tape without its note is one that has met no origin, and whose start of the computer is unknown.
func TestTheArchiveSaysThatARecordingsClockWasNeverCompared(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	line, folder := newDroppingLine(t, origin), t.TempDir()
	line.down.Store(true)
	send := func(rtmp string, more ...string) *node {
		return startNode(t, umbra(t, append([]string{"send", line.link, "--key", origin.RTMPURL, "--json", "--data", folder, "--rtmp", rtmp}, more...)...))
	}
	site := send(anyPort)
	start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 0, 3)+" -c copy -f flv "+site.RTMPURL)).wait()
	eventually(t, "the sender to have the clip", func() bool { return senderStatus(site.process).Seconds >= 3 })
	site.kill()
	notes, _ := filepath.Glob(filepath.Join(folder, "tapes", "*", "note"))
	for _, note := range notes {
		must(t, os.Remove(note))
	}
	line.down.Store(false)
	send("off", "--accept", filepath.Dir(notes[0])).wait() // which says nothing of the clock

	for _, flags := range [][]string{nil, {"--order", "time"}} {
		said, err := umbra(t, append([]string{"archive", "export", origin.Link, "--json", "--out", filepath.Join(t.TempDir(), "show.mp4")}, flags...)...).CombinedOutput()
		if doubts := flags == nil; (err != nil) != doubts || strings.Contains(string(said), `"date-unknown"`) != doubts {
			t.Errorf("with %q, export ends with %v: %s", flags, err, said)
		}
	}
}

// The origin's clock is ahead when the operator decides, and right after a restart. A sender's clip is offered only when those dates have come again.
func TestADecisionFromBeforeARestartIsPastThoughItsDateComesAgain(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	const ahead, seconds = 15 * time.Second, 3
	for _, decision := range []string{"cut", "end"} {
		t.Run(decision, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t, "--telescope", "east,west")
			startKeepers(t, origin, 3)
			restart := func(skew time.Duration) {
				origin.stop()
				origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, fmt.Sprintf(`UMBRA_LAB={"skew_s":%v}`, skew.Seconds()))
				origin = origin.startAgain()
			}
			clip := numberedClip(t, t.TempDir(), 5000, seconds)
			if decision == "cut" {
				origin.cutWithCamera(0)
			}
			restart(ahead)
			var first time.Time
			if decision == "cut" {
				origin.cutWithCamera(1)
			} else {
				origin.control("end", "", 204)
				first = time.Now().Add(ahead)
				time.Sleep((seconds + 4) * time.Second)
				origin.control("reopen", "", 204)
			}
			last := time.Now().Add(ahead)
			restart(0)

			line := newDroppingLine(t, origin)
			site := startNode(t, umbra(t, "send", line.link, "--key", origin.Telescopes[1].RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
			awaitSender(site.process, sender.NoEncoder)
			time.Sleep(max(time.Second, time.Until(first)))
			line.down.Store(true)
			start(t, ffmpeg(t, "-re -i "+clip+" -c copy -f flv "+site.RTMPURL)).wait()
			time.Sleep(max(8*time.Second, time.Until(last))) // so that it is too late for viewers
			line.down.Store(false)
			eventually(t, "the origin to answer for the clip", func() bool { return senderStatus(site.process).Seconds == 0 })
			if code := site.stop(); code != 0 {
				t.Errorf("the sender exited with %d", code)
			}
			if got := stretchesOf(exportedNumbers(t, origin.Link, "--telescope", "west")); !slices.Contains(got, stretch{5000, 5000 + seconds*clipFPS - 1}) {
				t.Errorf("the export has the frames %v", got)
			}
		})
	}
}

// East was on air until the cut to west, whose line was down. The origin's clock after its restart has never met the former one.
func TestLateSecondsKeepTheirPlaceThoughTheOriginRestartsWithASlowClock(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	for _, skewS := range []int{-3, -15, -3600} {
		t.Run(fmt.Sprint(skewS), func(t *testing.T) {
			t.Parallel()
			const seconds = 3
			origin := startOrigin(t, "--telescope", "east,west")
			startKeepers(t, origin, 3)
			line, clip := newDroppingLine(t, origin), numberedClip(t, t.TempDir(), 5000, seconds)
			site := startNode(t, umbra(t, "send", line.link, "--key", origin.Telescopes[1].RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
			awaitSender(site.process, sender.NoEncoder)
			start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 0, 2*seconds)+" -c copy -f flv "+origin.Telescopes[0].RTMPURL)).wait()
			eventually(t, "east's clip to be archived", func() bool {
				listed, _ := umbra(t, "archive", "ls", origin.Link, "--telescope", "stream", "--json").Output()
				return strings.Count(string(listed), `"seq"`) >= 2*seconds
			})
			line.down.Store(true)
			origin.stop()
			start(t, ffmpeg(t, "-re -i "+clip+" -c copy -f flv "+site.RTMPURL)).wait()
			time.Sleep(8 * time.Second) // so that it is too late for viewers
			origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, fmt.Sprintf(`UMBRA_LAB={"skew_s":%d}`, skewS))
			origin.startAgain()
			line.down.Store(false)
			eventually(t, "the origin to answer for the clip", func() bool { return senderStatus(site.process).Seconds == 0 })
			want := []stretch{{0, 2*seconds*clipFPS - 1}, {5000, 5000 + seconds*clipFPS - 1}}
			if got := stretchesOf(exportedNumbers(t, origin.Link)); !slices.Equal(got, want) {
				t.Errorf("the export has the frames %v", got)
			}
		})
	}
}

// The senders last reach the second of four starts, which makes no cut. The third dates its cut before their recordings.
func TestALateSecondIsJudgedByTheCutBeforeItThoughALaterClockWasBehind(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	const seconds = 2
	origin := startOrigin(t, "--telescope", "north,east,west")
	startKeepers(t, origin, 3)
	restart := func(skew time.Duration) {
		origin.stop()
		origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, fmt.Sprintf(`UMBRA_LAB={"skew_s":%v}`, skew.Seconds()))
		origin = origin.startAgain()
	}
	origin.cutWithCamera(0)
	origin.cutWithCamera(1)
	restart(time.Hour)
	line := newDroppingLine(t, origin)
	var sites []*node
	for _, telescope := range origin.Telescopes[:2] {
		site := startNode(t, umbra(t, "send", line.link, "--key", telescope.RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
		awaitSender(site.process, sender.NoEncoder)
		sites = append(sites, site)
	}
	line.down.Store(true)
	for i, site := range sites {
		start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 5000+1000*i, seconds)+" -c copy -f flv "+site.RTMPURL)).wait()
		eventually(t, "the sender to have the clip", func() bool { return senderStatus(site.process).Seconds >= seconds })
	}
	tooLateForViewers := time.Now().Add(10 * time.Second)
	restart(time.Minute)
	origin.cutWithCamera(2)
	restart(2 * time.Hour)
	time.Sleep(time.Until(tooLateForViewers))
	line.down.Store(false)
	for _, site := range sites {
		eventually(t, "the origin to answer for the clip", func() bool { return senderStatus(site.process).Seconds == 0 })
	}
	got := stretchesOf(exportedNumbers(t, origin.Link, "--accept-doubt"))
	if clips := slices.DeleteFunc(got, func(s stretch) bool { return s.first < 5000 }); !slices.Equal(clips, []stretch{{6000, 6000 + seconds*clipFPS - 1}}) {
		t.Errorf("only the clip from 6000 was on air, and the export has the frames %v", clips)
	}
}
