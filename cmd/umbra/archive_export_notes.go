package main

import (
	"errors"
	"fmt"
	"strings"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/media"
)

var noteTexts = map[chain.Kind]string{
	chain.Fork:        "two origins had different pictures at once. The file has these, and the other origin's",
	chain.Repeat:      "their pictures may come twice. A recording was played again, one origin's clock or feed was far behind the other's, or a second sender goes back to its keyframe",
	chain.Unordered:   "they are dated before chunks with lower numbers, and no origin knew which came first. Choose with --order time or --order number",
	chain.Undated:     "their dates are from a clock that was never compared with the one that dated the show then, so they may be in the wrong place. If both were right, add --order time",
	chain.Unaired:     "left out, because the audience had the other origin's pictures then. Give these numbers to --from and --to to export them",
	chain.Rivals:      "left out, because two origins that ran on one key have used the same numbers. 'umbra archive get --stream' fetches both",
	chain.Late:        "not seen live: their sender brought them later. The file has them in their place",
	chain.LeadIn:      "kept though another telescope was on air, because the next seconds depend on them. The file steps back in time there",
	chain.Displaced:   "left out, because another telescope or sender was on air in their place. Give their telescope's name to --telescope to export them",
	chain.MaybeOffAir: "kept, because by their dates they were on air. But their origin had not heard of an end, and it is unknown how the two origins' clocks compared",
	chain.MaybeOnAir:  "left out, because by their dates they were off air. But it is unknown how the two origins' clocks compared. 'umbra archive get LINK stream' fetches them",
	chain.Unaccounted: "left out, because umbra could not find their place. Give these numbers to --from and --to, or fetch them with 'umbra archive get LINK stream'",
	chain.NoKeyframe:  "left out, because they depend on pictures that the file lacks. If those were displaced, --telescope exports them all",
	leadingFrames:     "their first few frames are left out, because those depend on pictures from before the keyframe, which the file lacks",
	noVideo:           "left out, because they hold no video",
}

// Only export has these kinds of note.
const (
	leadingFrames chain.Kind = "leading-frames"
	noVideo       chain.Kind = "no-video"
)

var omissionKinds = map[media.Reason]chain.Kind{media.NoVideo: noVideo, media.NoKeyframe: chain.NoKeyframe, media.Leading: leadingFrames, media.OutOfOrder: chain.Unaccounted}

var errUnaccounted = errors.New("the file was written, but lacks chunks that the archive has")

// reportOmissions prints which frames of the show are not in the file. It returns an error if some could have been.
func (p *picked) reportOmissions(omissions []media.Omission) (lost error) {
	for _, o := range omissions {
		kind := omissionKinds[o.Reason]
		if kind == chain.Unaccounted {
			lost = errUnaccounted
		}
		event := map[string]any{"event": kind, "from": o.From, "to": o.To, "chunks": o.To - o.From + 1, "frames": o.Frames}
		p.flags.print(p.cmd, event, "chunks %d to %d: %s", o.From, o.To, noteTexts[kind])
	}
	return lost
}

// parseOrder reads --order. It reports whether the user has chosen one.
func parseOrder(text string) (order chain.Order, chosen bool, err error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "":
		return chain.ByNumber, false, nil
	case "number", "numbers":
		return chain.ByNumber, true, nil
	case "time", "date":
		return chain.ByDate, true, nil
	}
	return order, false, fmt.Errorf("--order is time or number, not %q", text)
}

var errMayLackSeconds = errors.New("the file was written, but lacks chunks that may have been on air")

// noteDoubts has the kinds of note that leave it unproven that the file is the show.
var noteDoubts = map[chain.Kind]error{
	chain.Unordered:   errors.New("the file was written by the chunks' numbers, but their true order is unknown"),
	chain.Undated:     errors.New("the file was written, but the true time of some of its seconds is unknown"),
	chain.MaybeOffAir: errors.New("the file was written, but it is unknown whether all of it was on air: watch it before you publish it"),
	chain.Repeat:      errors.New("the file was written, but it may have seconds twice: watch it, and leave those out with --from and --to"),
	chain.LeadIn:      errStepsBack,
	chain.Rivals:      errMayLackSeconds,
	chain.MaybeOnAir:  errMayLackSeconds,
}

// reportNotes prints where the show is not plain, and notes the doubts that this leaves. It returns an error if chunks were left out for no known reason.
func (p *picked) reportNotes(notes []chain.Note, orderChosen bool) (lost error) {
	for _, n := range notes {
		if (n.Kind == chain.Unordered || n.Kind == chain.Undated) && orderChosen {
			continue
		}
		if p.doubt(noteDoubts[n.Kind]); n.Kind == chain.Unaccounted {
			lost = errUnaccounted
		}
		event := map[string]any{"event": n.Kind, "from": n.From, "to": n.To, "chunks": n.To - n.From + 1}
		p.flags.print(p.cmd, event, "chunks %d to %d: %s", n.From, n.To, noteTexts[n.Kind])
	}
	return lost
}
