package play

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"umbra/internal/stream/media"
)

// longestChunk is the most by which one chunk's time may follow another's in an unbroken stream.
const longestChunk = 1500 * time.Millisecond

// longestExposure is the same for a slow camera.
const longestExposure = 26 * time.Second

// shortestChunk is the least length that the playlist gives a chunk.
const shortestChunk = 500 * time.Millisecond

// These come before the extension in the name of a segment that follows, or precedes, chunks which its playlist leaves out.
const firstMark, lastMark = ".first", ".last"

var withoutMarks = strings.NewReplacer(firstMark, "", lastMark, "")

// Entry is what a catalogue knows about a chunk without reading it.
type Entry struct {
	Seq      uint64
	Time     time.Time // the signed time
	Keyframe bool
	Break    bool // its encoder, settings or clock are new
	Late     bool // a sender brought it afterwards
	// Rejoins says that it is a sender's next second after the entry before, though its number is not the next.
	Rejoins bool
	// AfterEnd and MaybeOffAir are as in archived.Row. The replay does not use them.
	AfterEnd, MaybeOffAir bool

	cut bool // at a keyframe inside it
}

// Replay serves archived chunks as video on demand. A path that ends in .m3u8 gives the playlist,
// which names files beside itself. Its query "skip=7,12" leaves out those chunks. Listing reads no chunk, or one for ffmpeg, and a
// segment reads one, and one more each if it is no keyframe or its sound has stopped, or its pictures may have paused.
// A slow camera's picture with no sound reads the next as well, and a stretch's last B-frames read those before them.
// Lists and segments also read the two chunks at a change of runs that they depend on, and those from a gap to the next keyframe.
type Replay struct {
	Entries []Entry // in the show's order
	// Listed, unless it is nil, holds those of them that the playlist is to have.
	Listed []Entry
	// BreaksFrom is the first chunk whose Break was recorded. Before it, any pause is taken for a break.
	BreaksFrom uint64
	// Load returns a chunk's verified bytes.
	Load func(ctx context.Context, seq uint64) ([]byte, error)

	// These are for one request.
	read    map[uint64]media.Content
	indexes map[uint64]int // in Entries, by Seq
	// joined reports whether one run's chunk goes on from the last picture of another's.
	joined func(last, next uint64) bool
	// meet reports whether a chunk between two others shows that the next begins just where the last ends.
	meet func(last, between, next uint64) bool
}

func (rp Replay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	rp = rp.reading(r.Context())
	if strings.HasSuffix(r.URL.Path, ".m3u8") {
		rp.servePlaylist(w, r)
		return
	}
	name := path.Base(r.URL.Path)
	seq, isInit, ok := parseFileName(withoutMarks.Replace(name))
	rp, i, found := rp.around(seq)
	if ok && found {
		rp = rp.withInnerKeyframeFor(r.Context(), i, strings.Contains(name, firstMark))
	}
	key := rp.keyframeOf(i)
	if !ok || !found || key < 0 {
		http.Error(w, "The replay has no such segment.", http.StatusNotFound)
		return
	}
	first := rp.resumes(i) || i == key && strings.Contains(name, firstMark)
	last := rp.ends(i) || strings.Contains(name, lastMark)
	seg, err := rp.segment(r.Context(), i, key, first, last)
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadGateway)
	case isInit:
		serveMP4(w, r, seg.Settings.Init)
	default:
		if seg.Break = seg.Break || first; !first && (isVLC(r.UserAgent()) || r.URL.Query().Get("browser") == "next") {
			rp.closeHole(r.Context(), seg, i, key)
		}
		if last {
			rp.endSound(r, seg, i, key)
		}
		rp.moveAsAsked(r, seg)
		*seg, _ = fitted(*seg, r.UserAgent(), rp.statesSound(r, seg, i, first))
		serveSegment(w, r, *seg, seq)
	}
}

// closeHole reads the chunk before entry i if there may be a hole. The sound of that time comes with the pictures after it.
// hls.js would move those pictures up to the earlier ones, and their sound would then overwrite what came before.
//
// With B-frames the first pictures after a pause are decoded before it, and bring that sound. The hole follows them, and only
// the chunks' times show it. A browser would drop what comes next, up to a keyframe.
func (rp Replay) closeHole(ctx context.Context, seg *media.Segment, i, key int) {
	soundLeads := len(seg.Audio) > 0 && seg.Video[0].DTS-seg.Audio[0].DTS >= leastHole
	if soundLeads || key == i-1 || rp.step(i) >= (media.Second+leastHole).Duration() { // the keyframe's chunk has been read anyway
		if before, err := rp.aligned(ctx, i-1, key); err == nil {
			if seg.Follow(&media.Segment{Video: before.Video}); seg.Hole >= leastHole {
				*seg = seg.WithoutHole()
			}
		}
	}
}

// soundQuery names the format that ffmpeg has taken from the playlist's first initialisation segment.
const soundQuery = "sound"

func soundName(a media.Audio) string { return fmt.Sprintf("%dx%d", a.Rate, a.Channels) }

// soundOf returns the name of entry i's format of sound, or nothing if that cannot be fetched.
func (rp Replay) soundOf(ctx context.Context, i int) string {
	if key := rp.keyframeOf(i); key >= 0 {
		if content, err := rp.content(ctx, rp.Entries[key].Seq); err == nil && content.Settings != nil {
			return soundName(content.Settings.Audio)
		}
	}
	return ""
}

// statesSound reports whether ffmpeg may be decoding another format when it gets to entry i: its first, or that of the stretch before.
func (rp Replay) statesSound(r *http.Request, seg *media.Segment, i int, first bool) bool {
	opening, own := r.URL.Query().Get(soundQuery), soundName(seg.Settings.Audio)
	if opening == "" || opening != own {
		return opening != ""
	}
	before := ""
	if first && i > 0 {
		before = rp.soundOf(r.Context(), i-1)
	}
	return before != "" && before != own
}

// follows reports whether no picture is missing just before entry i.
func (rp Replay) follows(i int) bool {
	if i <= 0 || i >= len(rp.Entries) {
		return false
	}
	return rp.countsOn(i) || (rp.changesRun(i) || rp.Entries[i].Rejoins) && !rp.Entries[i].Keyframe && rp.joined(rp.Entries[i-1].Seq, rp.Entries[i].Seq)
}

// step returns the time from the entry before i to i, or zero if the stream broke or paused there.
func (rp Replay) step(i int) time.Duration {
	if rp.follows(i) {
		longest := longestChunk
		if e := rp.Entries[i]; e.Seq >= rp.BreaksFrom && !e.Break {
			longest = longestExposure
		}
		if step := rp.Entries[i].Time.Sub(rp.Entries[i-1].Time); step > 0 && step <= longest {
			return step
		}
	}
	return 0
}

// length guesses how long entry i plays. Chunks that reached the origin in a burst have nearly the same
// time. A player passes over a segment that is listed as that short, and then waits at the hole.
// So such a chunk, and the last of a stretch, are taken to be as long as usual.
func (rp Replay) length(i int) time.Duration {
	step := rp.step(i + 1)
	if step == 0 || step < shortestChunk && !rp.resumes(i+1) && !rp.Entries[i].cut {
		return rp.usualLength(i)
	}
	return max(step, shortestChunk)
}

// usualLength is a slow camera's exposure, if two steps in a row beside entry i show one, and otherwise a second.
func (rp Replay) usualLength(i int) time.Duration {
	exposure := min(rp.step(i), rp.step(i-1))
	if rp.step(i+1) > 0 {
		exposure = max(exposure, min(rp.step(i+2), rp.step(i+3)))
	}
	if exposure > longestChunk {
		return exposure
	}
	return time.Second
}

// keyframeOf returns the entry from which entry i can be decoded, or -1.
func (rp Replay) keyframeOf(i int) int {
	for ; i < len(rp.Entries); i-- {
		if rp.Entries[i].Keyframe {
			return i
		} else if !rp.follows(i) {
			break
		}
	}
	return -1
}

// resumes reports whether entry i starts an unbroken stretch of the replay.
func (rp Replay) resumes(i int) bool {
	return rp.Entries[i].Keyframe && (rp.Entries[i].Break || rp.step(i) == 0 || !rp.hasOwnKeyframe(i-1))
}

// ends reports whether entry i is the last of an unbroken stretch.
func (rp Replay) ends(i int) bool { return !rp.follows(i+1) || rp.resumes(i+1) }

// listed returns the replay of the entries that the playlist has.
func (rp Replay) listed(skip string) Replay {
	if rp.Listed != nil {
		rp.Entries = rp.Listed
	}
	numbers := strings.Split(skip, ",")
	slices.Sort(numbers)
	rp.Entries = slices.DeleteFunc(slices.Clone(rp.Entries), func(e Entry) bool {
		_, skipped := slices.BinarySearch(numbers, strconv.FormatUint(e.Seq, 10))
		return skipped
	})
	return rp.withoutStrays(0, len(rp.Entries))
}

// segmentName names a chunk's segment. The name says so if a stretch begins or ends with it only in the playlist.
func (rp Replay) segmentName(seq uint64, first, last bool) string {
	name := strconv.FormatUint(seq, 10)
	i, found := rp.find(seq)
	if first && !(found && rp.resumes(i)) {
		name += firstMark
	}
	if last && !(found && rp.ends(i)) {
		name += lastMark
	}
	return name + ".m4s"
}

func (rp Replay) find(seq uint64) (int, bool) {
	i, found := rp.indexes[seq]
	return i, found
}

func (rp Replay) servePlaylist(w http.ResponseWriter, r *http.Request) {
	whole := rp.withoutStrays(0, len(rp.Entries))
	whole.indexes = make(map[uint64]int, len(whole.Entries))
	for i, e := range whole.Entries {
		whole.indexes[e.Seq] = i
	}
	rp = whole.listed(r.URL.Query().Get("skip")).withInnerKeyframes(r.Context())
	list := playlist{ended: true}
	var entries []int // of the items
	initURI, opening := "", 0
	for i, decodable := range rp.decodable() {
		if !decodable {
			continue
		}
		e, resumes := rp.Entries[i], rp.resumes(i)
		if len(list.items) == 0 {
			opening = i
		}
		if resumes {
			initURI = fmt.Sprintf("%d.mp4", e.Seq)
		}
		entries = append(entries, i)
		list.items = append(list.items, item{
			uri:     whole.segmentName(e.Seq, resumes, rp.ends(i)),
			initURI: initURI,
			isBreak: resumes && len(list.items) > 0,
			time:    e.Time,
			length:  rp.length(i),
		})
	}
	if len(list.items) == 0 {
		http.Error(w, "Nothing of the show is archived in that span.", http.StatusNotFound)
		return
	}
	if usesFFmpeg(r.UserAgent()) && slices.ContainsFunc(list.items, func(it item) bool { return it.isBreak }) {
		if sound := rp.soundOf(r.Context(), opening); sound != "" {
			for i := 1; i < len(list.items); i++ {
				list.items[i].uri += "?" + soundQuery + "=" + sound
			}
		}
	}
	if usesFFmpeg(r.UserAgent()) && rp.timestampsMayFall() {
		rp.placeStretches(r.Context(), list.items, entries)
	}
	list.serve(w, r)
}

// segment makes the segment of entry i, whose settings are in entry key. first and last say where it lies in its stretch.
func (rp Replay) segment(ctx context.Context, i, key int, first, last bool) (*media.Segment, error) {
	content, err := rp.content(ctx, rp.Entries[key].Seq)
	if err != nil {
		return nil, err
	}
	settings := content.Settings
	if settings == nil {
		return nil, fmt.Errorf("chunk %d does not start with a keyframe", rp.Entries[key].Seq)
	}
	content, err = rp.aligned(ctx, i, key)
	if err != nil {
		return nil, err
	}
	content = rp.upToNextRun(ctx, i, content)
	content.Break = content.Break || first
	seg := media.Standalone(content, *settings, last)
	// Where the sound has stopped or begins late, silence must fill the hole. Without the chunk before, the hole stays.
	if content.MayFollowSilence() && settings.Audio != (media.Audio{}) && !first {
		if before, err := rp.aligned(ctx, i-1, key); err == nil {
			heard := media.Standalone(before, *settings, false)
			seg.JoinSound(heard)
			// A slow camera's sound may not have stopped, but have come with the pictures on either side.
			if len(content.Audio) == 0 && len(content.Video) == 1 && !last {
				after, _ := rp.aligned(ctx, i+1, key)
				seg.YieldToSound(heard, after.Audio)
			}
		}
	}
	return seg, nil
}

func (rp Replay) content(ctx context.Context, seq uint64) (media.Content, error) {
	if content, found := rp.read[seq]; found {
		return content, nil
	}
	data, err := rp.Load(ctx, seq)
	if err != nil {
		return media.Content{}, fmt.Errorf("fetching chunk %d: %w", seq, err)
	}
	content, err := media.Parse(data)
	if err != nil {
		return media.Content{}, fmt.Errorf("chunk %d: %w", seq, err)
	}
	if rp.read != nil {
		rp.read[seq] = content
	}
	return content, nil
}
