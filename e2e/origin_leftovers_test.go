package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/internal/app/leftovers"
	"umbra/internal/archive"
	"umbra/internal/stream/media/mediatest"
)

// commentary is a camera whose picture stops after 3 s, while its sound lasts so many seconds.
func commentary(t *testing.T, url string, seconds int) *process {
	return start(t, ffmpeg(t, fmt.Sprintf("-re -f lavfi -i testsrc2=s=160x90:r=30:d=3 -re -f lavfi -i sine=r=48000:d=%d -max_interleave_delta 100000 "+
		"-c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv %s", seconds, url)))
}

func leftoversIn(data, pattern string) (names []string) {
	paths, _ := filepath.Glob(filepath.Join(data, leftovers.Name, pattern))
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func keptSound(data string) []string { return leftoversIn(data, "*Z.aac") }

// endDuringCommentary leaves a file in a data folder that has sound from both sides of an end.
func endDuringCommentary(origin *node, url, data string) {
	t, camera := origin.t, commentary(origin.t, url, 600)
	waited := func(bytes int64) func() bool {
		return func() bool {
			return slices.ContainsFunc(leftoversIn(data, "*.waiting.aac"), func(name string) bool {
				info, err := os.Stat(filepath.Join(data, leftovers.Name, name))
				return err == nil && info.Size() > bytes
			})
		}
	}
	eventually(t, "2 s of sound to wait for a picture", waited(16_000))
	origin.control("end", "", 204)
	camera.kill()
	eventually(t, "the sound to be kept", func() bool { return len(keptSound(data)) > 0 })
}

func (n *node) archivedSound() (names []string) {
	var list struct{ Items []struct{ Name string } }
	n.awaitList("/archive/items?telescope="+archive.SoundTelescope, &list)
	for _, item := range list.Items {
		names = append(names, item.Name)
	}
	return names
}

// closeArchive returns what the command says if it refuses.
func (n *node) closeArchive() (refusal string) {
	if p := start(n.t, umbra(n.t, "archive", "close", "--data", n.data)); p.wait() != 0 {
		return "refused: " + p.stderr.String()
	}
	return ""
}

func TestSecondsOverTheRateAreArchived(t *testing.T) {
	t.Parallel()
	const seconds = 8
	origin := startOrigin(t, "--stream", "500kbps", "--small", "off")
	startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	publish(t, origin.RTMPURL, "-t", fmt.Sprint(seconds)).wait()
	if !origin.warns("over-budget") {
		t.Fatal("viewers got every second")
	}
	eventually(t, "each second to be archived", func() bool {
		var list struct{ Items []struct{} }
		origin.awaitList("/archive/items?stream=1", &list)
		return len(list.Items) >= seconds
	})
	if missing := origin.originArchive().Origin; missing.Dropped+missing.Lost > 0 {
		t.Errorf("the console says %+v", missing)
	}
}

func TestAnOriginOwesTheSoundThatNoPictureCarriedUntilItHasArchivedIt(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	commentary(t, origin.RTMPURL, 6).wait()
	eventually(t, "the sound to wait for keepers", func() bool { return len(leftoversIn(origin.data, leftovers.OnAirPrefix+"*")) == 1 && origin.isOwed() })
	name := keptSound(origin.data)[0]
	sound := textOf(t, filepath.Join(origin.data, leftovers.Name, name))
	origin.stop()
	origin = origin.restart()
	startKeepers(t, origin, 3)
	eventually(t, "the debt to be settled", func() bool { return len(keptSound(origin.data)) == 0 && !origin.isOwed() })
	out, item := t.TempDir(), archive.SoundTelescope+"/"+strings.TrimPrefix(name, leftovers.OnAirPrefix)
	if said, err := umbra(t, "archive", "get", origin.Link, item, "--out", out).CombinedOutput(); err != nil || textOf(t, filepath.Join(out, item)) != sound {
		t.Errorf("the archive has other sound, or none: %v, %s", err, said)
	}
}

func TestAnOriginArchivesNoSoundFromOffAirAndOwesWhatAnEndFallsInto(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	endDuringCommentary(origin, origin.RTMPURL, origin.data)
	eventually(t, "the origin to ask its operator", func() bool { return origin.warns("leftovers-kept") })
	openConsole(origin).waitText("owing", "not-archived")
	if refusal := origin.closeArchive(); !strings.Contains(refusal, "not-archived") || !strings.Contains(refusal, "out of the data folder") { // add refuses them while they are in it
		t.Fatalf("close says %q", refusal)
	}
	export := func() (string, error) {
		said, err := umbra(t, "archive", "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4")).CombinedOutput()
		return string(said), err
	}
	eventually(t, "export to say that it may lack that sound", func() bool {
		said, err := export()
		return err != nil && strings.Contains(said, "an origin still holds") && strings.Contains(said, "out of its data folder")
	})
	must(t, os.RemoveAll(filepath.Join(origin.data, leftovers.Name)))
	eventually(t, "export to have no doubt", func() bool { _, err := export(); return err == nil })

	commentary(t, origin.RTMPURL, 6).wait()
	eventually(t, "the sound to be called off air", func() bool { return len(leftoversIn(origin.data, leftovers.OffAirPrefix+"*")) == 1 })
	eventually(t, "the archive to be closed", func() bool { return origin.closeArchive() == "" })
	if archived := origin.archivedSound(); len(archived) > 0 {
		t.Errorf("the archive has %q", archived)
	}
}

func TestAnOriginOwesTheVideoThatAStopHasCutOff(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=32x32:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t 60 -f flv "+origin.RTMPURL)
	origin.waitState("live")
	origin.stop()
	origin = origin.restart()
	startKeepers(t, origin, 3)
	eventually(t, "close to name the folder", func() bool { return strings.Contains(origin.closeArchive(), "maybe-on-air") })
	must(t, os.RemoveAll(filepath.Join(origin.data, archive.Folder, "maybe-on-air")))
	eventually(t, "the debt to be settled", func() bool { return !origin.isOwed() })
}

func TestExportHasTheSoundOfEachPauseOfThePictures(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	for i := range 2 {
		commentary(t, origin.RTMPURL, 7).wait()
		eventually(t, "the sound to be archived", func() bool { return len(origin.archivedSound()) == i+1 && !origin.isOwed() })
	}
	file := filepath.Join(t.TempDir(), "show.mp4")
	if out, err := umbra(t, "archive", "export", origin.Link, "--out", file).CombinedOutput(); err != nil {
		t.Fatalf("export: %v\n%s", err, out)
	}
	decoded := func(how string) int {
		out, err := ffmpeg(t, "-xerror -i "+file+" "+how+" -").Output()
		must(t, err)
		return len(out)
	}
	if samples := decoded("-vn -ac 1 -ar 1000 -f u8"); samples < 13_500 || samples > 14_500 {
		t.Errorf("the export has %d ms of 14 s of sound", samples)
	}
	if pictures := decoded("-an -fps_mode passthrough -s 2x2 -pix_fmt gray -f rawvideo") / 4; pictures != 180 {
		t.Errorf("the export has %d of 180 pictures", pictures)
	}
}

// The microphone starts after the last picture, and ffmpeg then sends both in a burst. So the dates do not show where the sound belongs.
func TestExportFailsIfItCannotHoldTheSoundOfAPause(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	start(t, ffmpeg(t, "-re -f lavfi -i testsrc2=s=160x90:r=30:d=3 -re -itsoffset 4 -f lavfi -i sine=r=22050:d=6 -max_interleave_delta 100000 "+
		"-c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv "+origin.RTMPURL)).wait()
	eventually(t, "the sound to be archived", func() bool { return len(origin.archivedSound()) == 1 && !origin.isOwed() })
	said, err := umbra(t, "archive", "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4")).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "lacks sound that was on air") {
		t.Errorf("export: %v\n%s", err, said)
	}
}

func TestSoundThatWaitsForKeepersStaysWithItsBroadcast(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	commentary(t, origin.RTMPURL, 6).wait()
	eventually(t, "the sound to wait for keepers", func() bool { return len(leftoversIn(origin.data, leftovers.OnAirPrefix+"*")) == 1 })
	origin.stop()
	key, hidden := filepath.Join(origin.data, "origin.key"), filepath.Join(t.TempDir(), "origin.key")
	must(t, os.Rename(key, hidden))
	origin.restart().stop()
	if kept, aside := keptSound(origin.data), keptSound(filepath.Join(origin.data, "other-broadcast-1")); len(kept) != 0 || len(aside) != 1 {
		t.Fatalf("the new broadcast has %q, and the old one %q", kept, aside)
	}
	must(t, os.Rename(hidden, key))
	if origin.restart(); len(keptSound(origin.data)) != 1 {
		t.Error("the sound has not come back with its key")
	}
}
