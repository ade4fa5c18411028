//go:build unix

package e2e

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// showBegan is the time of the first picture in openSegments.
var showBegan = time.Date(2027, 8, 2, 10, 0, 0, 0, time.UTC)

// openSegments opens a page that has the players' modules. Its playlist has one picture in each chunk, cuts each chunk into so many parts, and begins at the given one.
func openSegments(t *testing.T, chunks []media.Content, parts, first int) *page {
	files := map[string]string{
		"show.m3u8": "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n",
		"page":      `<!doctype html><video muted></video><script src="/vendor/hls.light.min.js"></script><script>var v = document.querySelector("video")</script>`,
	}
	var splicer media.Splicer
	number := 0
	for i, c := range chunks {
		seg := splicer.Add(uint64(i+1), c)
		init, err := seg.Settings.Init()
		must(t, err)
		files["init.mp4"] = string(init)
		length := seg.Length().Duration() / time.Duration(parts)
		for _, part := range seg.Split(parts) {
			files[fmt.Sprint(number, ".m4s")] = string(media.Fragment(uint32(number+1), part.Video, part.Audio))
			if i >= first {
				files["show.m3u8"] += fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:%g,\n%d.m4s\n", showBegan.Add(time.Duration(number)*length).Format(time.RFC3339), length.Seconds(), number)
			}
			number++
		}
	}
	files["ended.m3u8"] = files["show.m3u8"] + "#EXT-X-ENDLIST\n"
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("../internal/app/web/assets")))
	mux.HandleFunc("/show/{name}", func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, files[r.PathValue("name")]) })
	return openPage(t, serve(t, mux)+"/show/page")
}

// rareKeyframes returns 50 chunks of a second each. Only seconds 0 and 10 have a keyframe.
func rareKeyframes(t *testing.T) (chunks []media.Content) {
	c, err := media.Parse(mediatest.Encoded(t, "-g 250 -bf 0 -sc_threshold 0 -force_key_frames expr:eq(n,10)"))
	must(t, err)
	c.Settings.Audio = media.Audio{}
	for i, picture := range c.Video {
		picture.DTS, picture.Length = media.Ticks(i)*media.Second, media.Second
		chunks = append(chunks, media.Content{Settings: c.Settings, Video: []media.Frame{picture}})
	}
	return chunks
}

func TestThePageDatesALongExposureByItsPictureAndNotByItsSound(t *testing.T) {
	t.Parallel()
	const exposure = 12 * media.Second
	c, err := media.Parse(mediatest.Encoded(t, "-g 1 -bf 0"))
	must(t, err)
	var chunks []media.Content
	sound, laid := c.Settings.Audio, int64(0)
	for i, picture := range c.Video[:4] {
		picture.DTS, picture.Length = media.Ticks(i)*exposure, exposure
		chunk := media.Content{Settings: c.Settings, Video: []media.Frame{picture}}
		for ; sound.Span(laid) <= picture.DTS; laid++ { // it travels with the next picture
			chunk.Audio = append(chunk.Audio, media.Frame{DTS: sound.Span(laid), Length: sound.Span(1), Data: c.Audio[5].Data})
		}
		chunks = append(chunks, chunk)
	}
	p := openSegments(t, chunks, 6, 1) // position 0 is where the sound of the first exposure begins
	eval[bool](p, `(import("/picture.js").then(({Picture}) => { (window.picture = new Picture(v)).load("show.m3u8", 0); v.defaultPlaybackRate = v.playbackRate = 4 }), true)`)
	eventually(t, "the second picture", func() bool { return eval[bool](p, "v.currentTime > 16") })
	if off := eval[float64](p, "(v.pause(), (picture.playheadMs - %d) / 1000 - v.currentTime)", showBegan.UnixMilli()); math.Abs(off) > 1 {
		t.Errorf("the page takes its picture for %.1f s newer than it is", off)
	}
}

func TestThePageDatesAPictureThatItHasGoneBackTo(t *testing.T) {
	t.Parallel()
	p := openSegments(t, rareKeyframes(t), 1, 0)
	eval[bool](p, `(import("/picture.js").then(({Picture}) => { (window.picture = new Picture(v, {maxBufferLength: 99})).load("ended.m3u8", 0); v.pause() }), true)`)
	eventually(t, "all to be loaded", func() bool { return eval[bool](p, "v.buffered.length > 0 && v.buffered.end(0) > 49.5") })
	eval[bool](p, "(v.currentTime = 42, v.play(), true)")
	eventually(t, "the end", func() bool { return eval[bool](p, "v.ended") })
	eval[bool](p, "(v.currentTime = 5, true)")
	eventually(t, "the earlier picture", func() bool { return eval[bool](p, "!v.seeking && v.readyState > 1") })
	if at := eval[float64](p, "(picture.playheadMs - %d) / 1000", showBegan.UnixMilli()); math.Abs(at-5) > 1 {
		t.Errorf("the page dates second 5 as second %.1f", at)
	}
}

// A browser removes video up to the next keyframe, so a player may let go only of what lies before one.
func TestThePagesKeepThePicturesThatTheyPlayWhenKeyframesAreRare(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"fed by the node": `import("/source.js").then(async ({VideoSource}) => {
			const get = async (name) => new Uint8Array(await (await fetch(name)).arrayBuffer()), source = new VideoSource(v, () => {});
			source.add({type: 'video/mp4; codecs="avc1.64001e,mp4a.40.2"', bytes: await get("init.mp4"), startS: 0, endS: 0});
			for (let i = 0; i < 50; i++) source.add({bytes: await get(i + ".m4s"), startS: 10 + i, endS: 11 + i}, -10); // a splicer begins at 10 s
			while (source.backlog || !v.buffered.length) await new Promise((later) => setTimeout(later, 50));
			source.keepFrom(30);
			source.end();
			window.reached = () => true;
		})`,
		"by HLS": `import("/picture.js").then(({Picture}) => {
			new Picture(v).load("show.m3u8", 0);
			v.defaultPlaybackRate = v.playbackRate = 8;
			window.reached = () => v.currentTime > 45 || v.currentTime > 30 && !v.buffered.length;
		})`,
	} {
		t.Run(name, func(t *testing.T) {
			p := openSegments(t, rareKeyframes(t), 1, 0)
			eval[bool](p, "(%s, true)", script)
			eventually(t, "old video to go", func() bool {
				return eval[bool](p, "window.reached?.() === true && (!v.buffered.length || v.buffered.start(0) > 5)")
			})
			if from := eval[float64](p, "v.buffered.length ? v.buffered.start(0) : 50"); from > 10.5 {
				t.Errorf("the video is kept from %.1f s, and not from its keyframe at 10 s", from)
			}
		})
	}
}

func TestTheLivePageKeepsItsPlayerFromOneLongExposureToTheNext(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPrepared(t, startViewer(t, origin.Link).HTTP, `var loads = 0; addEventListener("loadstart", () => loads++, true)`)
	publish(t, origin.RTMPURL, "-vf", "select='isnan(prev_selected_t)+gte(t-prev_selected_t,7)'", "-fps_mode", "passthrough", "-g", "1", "-tune", "zerolatency")
	eventually(t, "a picture", func() bool { return eval[bool](p, `document.querySelector("video").played.length > 0`) })
	time.Sleep(14 * time.Second) // a start may take a second load
	for before, until := eval[int](p, "loads"), time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(time.Second) {
		if eval[int](p, "loads") > before {
			t.Fatal("the page loaded its player afresh")
		}
	}
}

func TestTheBrowsersReplayGoesPastAnExposureThatIsLongerThanItLoadsAhead(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	publish(t, origin.RTMPURL, "-vf", "select='isnan(prev_selected_t)+gte(t-prev_selected_t,17)'", "-fps_mode", "passthrough", "-g", "1", "-tune", "zerolatency")
	for chunks := range 3 {
		waitArchived(t, origin, chunks+1)
	}
	p := openPage(t, serveSite(t, origin.Link).HTTP+"/?replay")
	eventually(t, "the second picture to play", func() bool {
		return eval[bool](p, `(v => (v.playbackRate = 8, v.currentTime > 22))(document.querySelector("video"))`)
	})
}

func TestTheBrowsersReplayCountsAnExposureAndNoPauseOfTheEncoder(t *testing.T) {
	t.Parallel()
	p := openSegments(t, nil, 1, 0)
	eval[bool](p, `(import("/tab/show.js").then(({survey}) => {
		const bytes = new TextEncoder().encode("1-a 0 true false\n2-a 12000 true false\n3-a 36000 true true\n");
		survey({askAnother: async () => ({})}, {ask: async () => ({genuine: true, bytes, mayBeShort: false})}, (show) => window.show = show);
	}), true)`)
	eventually(t, "the show", func() bool { return eval[bool](p, "!!window.show") })
	if got := eval[string](p, "show.chunks.map((c) => c.positionS).join()"); got != "0,12,13" {
		t.Errorf("the chunks lie at %s s", got)
	}
}

func TestBothReplaysPlayOnePictureASecond(t *testing.T) {
	t.Parallel()
	const pictures = 10
	for name, option := range map[string]string{"with B-frames": "bframes=2:b-adapt=0", "without": "bframes=0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			startKeepers(t, origin, 3)
			clip := filepath.Join(t.TempDir(), "slow.flv")
			must(t, ffmpeg(t, fmt.Sprintf("-f lavfi -i testsrc=r=1:d=%d -pix_fmt yuv420p -c:v libx264 -x264-params %s %s", pictures, option, clip)).Run())
			start(t, ffmpeg(t, "-re -i "+clip+" -c copy -f flv "+origin.RTMPURL))
			waitArchived(t, origin, pictures)
			archive := openPage(t, origin.HTTP+"/browse")
			archive.click("#play")
			// The only keyframe is the first picture, so a browser that has dropped any has nothing after it.
			showsAll := func(which string, p *page) {
				eventually(t, which+" to decode all but the last pictures", func() bool {
					return eval[int](p, `document.getElementById("picture").getVideoPlaybackQuality().totalVideoFrames`) >= pictures-2
				})
			}
			showsAll("the Archive page", archive)
			showsAll("the site", openPage(t, serveSite(t, origin.Link).HTTP+"/?replay"))
		})
	}
}
