package shrinker

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"umbra/internal/base/health"
	"umbra/internal/stream/small"
)

const thinnedCode = "small-thinned"

var noUpload = health.Warning{
	Code: "small-off", Severity: health.Notice,
	Text:   fmt.Sprintf("There is no small picture, because %v. Viewers who must wait see nothing.", small.ErrNoUpload),
	Advice: "Raise --upload by 1 Mbps if the line allows it, or lower the stream's rate.",
}

// thinned says that the small picture is made without ffmpeg, or would be. It is only a notice while nobody watches that picture.
func thinned(method small.Method, why error, viewers int) health.Warning {
	effect := "moves only every few seconds"
	if method == small.Black {
		effect = "is black"
	}
	w := health.Warning{Code: thinnedCode, Severity: health.Notice, Text: fmt.Sprintf("The small picture %s, because %s.", effect, summary(why))}
	if viewers > 0 {
		w.Severity = health.Degraded
	}
	switch {
	case errors.Is(why, small.ErrLate):
		w.Advice = "Close other programs on the origin's computer, or have the encoder send at most 1280x720 with a keyframe every 2 s."
	case errors.Is(why, small.ErrNoKeyframe):
		w.Advice = "If it lasts, have the encoder send a keyframe every 2 s."
	default:
		w.Advice = "Install ffmpeg with libx264 on the origin's computer, in a folder of its PATH. The origin finds it without a restart."
	}
	return w
}

// summary returns a reason as part of a sentence.
func summary(why error) string {
	if errors.Is(why, exec.ErrNotFound) {
		return "ffmpeg is not installed"
	}
	return strings.TrimRight(strings.Join(strings.Fields(why.Error()), " "), ".")
}
