package fleet

import (
	"fmt"
	"strconv"
	"strings"

	"umbra/internal/base/health"
)

const (
	// WarningPrefix begins the code of each warning about servers.
	WarningPrefix = "servers-"
	// namesBytes is the room that a warning has for names.
	namesBytes = 300
	// A server's figures and the tree's are up to a few seconds apart, so a risk must last for steadyRisk looks.
	steadyRisk = 3
)

// Watch raises the warnings about servers. It takes one look a second.
type Watch struct {
	Health *health.Set
	atRisk int // looks in a row
}

// Look raises or clears each warning.
func (w *Watch) Look(s Status) {
	var own, gone, volunteersGone, restarted, cloned []Server
	var volunteersFed uint32
	for _, server := range s.Servers {
		if server.Own {
			own = append(own, server)
		}
		if server.Own && server.Cloned {
			cloned = append(cloned, server)
		}
		switch {
		case server.State.Gone() && server.Own:
			gone = append(gone, server)
		case server.State.Gone():
			volunteersGone, volunteersFed = append(volunteersGone, server), volunteersFed+server.Full.Children+server.Small.Children
		case server.Restarted && server.Own:
			restarted = append(restarted, server)
		}
	}
	w.Health.RaiseIf(len(gone) > 0, health.Warning{
		Code: WarningPrefix + "gone", Severity: health.Degraded,
		Text:   fmt.Sprintf("Your servers that have gone: %d of %d. %s.", len(gone), len(own), names(gone)),
		Advice: "Start them again, or start others. If they are off on purpose, press \"Forget those that have gone\" on the console.",
	})
	severity := health.Notice
	if volunteersFed > 0 {
		severity = health.Degraded
	}
	w.Health.RaiseIf(len(volunteersGone) > 0, health.Warning{
		Code: WarningPrefix + "of-volunteers-gone", Severity: severity,
		Text:   fmt.Sprintf("Volunteers' servers that have gone: %d of %d. %s.", len(volunteersGone), len(s.Servers)-len(own), names(volunteersGone)),
		Advice: "If few slots are spare, start more servers.",
	})
	w.Health.RaiseIf(len(restarted) > 0, health.Warning{
		Code: WarningPrefix + "restarted", Severity: health.Degraded,
		Text:   fmt.Sprintf("Your servers that have failed and started again in the last minute: %d. %s.", len(restarted), names(restarted)),
		Advice: "Their viewers had to move. Look at their logs.",
	})
	w.Health.RaiseIf(len(cloned) > 0, health.Warning{
		Code: WarningPrefix + "cloned", Severity: health.Degraded,
		Text:   fmt.Sprintf("Your servers that share their key with another, as copies of one disk do: %d. %s.", len(cloned), names(cloned)),
		Advice: "They can push each other out of their places. On each, stop umbra, delete peer.key from its data folder, and start it again.",
	})
	w.lookAtRisk(s.Worst)
}

func (w *Watch) lookAtRisk(worst *Loss) {
	const code = WarningPrefix + "no-spare"
	if worst == nil || worst.Dark == 0 {
		w.atRisk = 0
		w.Health.Clear(code)
		return
	}
	w.atRisk++
	text := "If your server %q failed, about %d of the audience would have no picture."
	if !worst.Own {
		text = "If the volunteer's server %q failed, about %d of the audience would have no picture, by its own figures."
	}
	w.Health.RaiseIf(w.atRisk >= steadyRisk, health.Warning{
		Code: code, Severity: health.Degraded, Text: fmt.Sprintf(text, worst.Label, worst.Dark),
		Advice: "Start another server of that size, or lower the stream's rate.",
	})
}

// names lists as many as fit. Each is quoted, so that none can pass for the warning's own words.
func names(servers []Server) string {
	var quoted []string
	room := namesBytes
	for i, s := range servers {
		name := strconv.Quote(s.Label())
		room -= len(name) + len(", ")
		if room < 0 && i > 0 {
			return fmt.Sprintf("%s and %d more", strings.Join(quoted, ", "), len(servers)-i)
		}
		quoted = append(quoted, name)
	}
	return strings.Join(quoted, ", ")
}
