package ingest

import (
	"hash/crc32"

	"umbra/internal/stream/media"
)

// anchorSpacing is both the mean time between marked keyframes, and the least from one to an anchor. That makes anchors
// as frequent as they can be for that least time: one in about 11 s.
const anchorSpacing = 4 * media.Second

// A keyframe that comes rareKeyframe or more after the last is always an anchor. That adds at most one chunk to four.
// Marks would be so frequent among such keyframes that hardly any were an anchor.
const rareKeyframe = 2 * media.Second

// anchors picks keyframes by their content, so two origins pick the same ones, whenever each began to get the stream.
// Both begin a chunk there with the same debt, and so cut alike from then on. Keyframes that are whole seconds apart need none.
type anchors struct {
	wanted   bool        // there are two origins
	lastMark media.Ticks // the DTS of the last marked keyframe
}

// marked is true of a share of keyframes, and of all that are rare. gop is the time since the last one.
func marked(f media.Frame, gop media.Ticks) bool {
	return f.IDR && media.Ticks(crc32.ChecksumIEEE(f.Data))%anchorSpacing < gop
}

func (a *anchors) is(f media.Frame, gop media.Ticks) bool {
	return a.wanted && f.IDR && !wholeSeconds(gop) && (gop >= rareKeyframe || f.DTS-a.lastMark >= anchorSpacing && marked(f, gop))
}

// pass notes the next picture.
func (a *anchors) pass(f media.Frame, gop media.Ticks) {
	if a.wanted && marked(f, gop) {
		a.lastMark = f.DTS
	}
}

// anchorDebt makes the chunks after an anchor long enough to use up the part of a second that is left over before the next keyframe.
func anchorDebt(gop media.Ticks) media.Ticks { return repayDebt + min(gop%chunkLength, chunkLength/2) }
