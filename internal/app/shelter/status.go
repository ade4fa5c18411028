package shelter

import (
	"fmt"
	"strings"

	"umbra/internal/base/health"
	"umbra/internal/net/forward"
)

// Status is the "shelter" part of a hidden origin's /status. docs/http.md explains each key.
type Status struct {
	BudgetMbps float64        `json:"budget_mbps"`
	Forwarding int            `json:"forwarding"`
	Servers    []ServerStatus `json:"servers"`
}

// ServerStatus is one of the servers that the operator has named.
type ServerStatus struct {
	Address string `json:"address"`
	Problem string `json:"problem,omitempty"`
	Passed  uint64 `json:"passed"`
	Refused uint64 `json:"refused"`
}

// Status returns nil if o is nil.
func (o *Origin) Status() *Status {
	if o == nil {
		return nil
	}
	status := &Status{BudgetMbps: o.cfg.Budget().InMbps()}
	for i, s := range o.servers() {
		status.Servers = append(status.Servers, ServerStatus{o.cfg.Servers[i].String(), s.Problem.String(), s.Passed, s.Refused})
		if s.Problem == forward.NoProblem {
			status.Forwarding++
		}
	}
	return status
}

const (
	// settleLooks gives the servers time to answer after a start, and lets a short silence pass without a warning.
	settleLooks = 2
	// floodLooks is for how long the console says that a server has had more than its budget.
	floodLooks = 30
	// mostNamed is how many servers one warning names.
	mostNamed = 3
)

// Watch raises the warnings about an origin's servers. It takes one look a second.
type Watch struct {
	Origin *Origin
	Health *health.Set

	troubled map[int]int // by server: the looks in a row that found a problem
	refused  map[int]uint64
	flooded  int // the looks for which that warning stays
}

// Look raises or clears each warning.
func (w *Watch) Look() {
	if w.troubled == nil {
		w.troubled, w.refused = map[int]int{}, map[int]uint64{}
	}
	cfg, servers := &w.Origin.cfg, w.Origin.servers()
	var problems []string
	var advice string
	fed, doors := 0, 0
	w.flooded--
	for i, s := range servers {
		if last, known := w.refused[i]; known && s.Refused > last {
			w.flooded = floodLooks
		}
		if w.troubled[i]++; s.Problem == forward.NoProblem {
			w.troubled[i], w.refused[i] = 0, s.Refused
		}
		troubled := w.troubled[i] >= settleLooks
		if !troubled || s.Problem == forward.DoorClosed {
			fed++
		}
		if !troubled && i < forward.LinkedServers {
			doors++
		}
		if troubled {
			text, remedy := describe(s.Problem, cfg.Seat.Port(cfg.Servers[i].Port))
			if problems = append(problems, fmt.Sprintf("%v %s.", cfg.Servers[i], text)); advice == "" || s.Problem != forward.Silent {
				advice = remedy
			}
		}
	}
	list := strings.Join(problems[:min(len(problems), mostNamed)], " ")
	lost := health.Warning{Code: "shelter-lost", Severity: health.Critical, Advice: advice}
	if lost.Text = "No server forwards for this origin, so nobody gets the show from it. The show resumes when one does. " + list; fed > 0 {
		lost.Text = "None of the doors in the link leads to this origin, so keepers, senders and stations cannot reach it. " + list
	}
	w.Health.RaiseIf(doors == 0, lost)
	w.Health.RaiseIf(doors > 0 && len(problems) > 0, health.Warning{
		Code: "shelter-weakened", Severity: health.Degraded, Advice: advice,
		Text: fmt.Sprintf("Servers that do not forward for this origin: %d of %d. %s", len(problems), len(servers), list),
	})
	w.Health.RaiseIf(w.flooded > 0, health.Warning{
		Code: "shelter-flooded", Severity: health.Notice,
		Text:   fmt.Sprintf("More has come for this origin than the %.3g Mbps that each server passes on, so the servers have dropped some.", cfg.Budget().InMbps()),
		Advice: "Senders, keepers and repairs each keep a part of it, and joiners ask the servers themselves. Nothing need be done unless viewers lose seconds.",
	})
}

// describe returns the end of a sentence about a server, and what to do.
func describe(p forward.Problem, door uint16) (text, advice string) {
	const givePass = "Copy the pass from the Servers card of this console, and start the server again with it."
	switch p {
	case forward.NoPass:
		return "has no pass", givePass
	case forward.WrongPass:
		return "has the wrong pass", givePass + " But if this origin has missed a change of the token, give it the newer origin.key instead."
	case forward.OtherBroadcast:
		return "relays another broadcast", "Start the server again with this broadcast's link."
	case forward.PortTaken:
		return fmt.Sprintf("cannot listen on port %d", door), "Stop the program that has that port, or give the server another port with --listen."
	case forward.Unresolved:
		return "is a name that cannot be found", "Check the name given to --server, and this computer's connection."
	case forward.DoorClosed:
		return fmt.Sprintf("lets nothing in on port %d", door), fmt.Sprintf("Open port %d, for UDP and TCP, in the server's firewall.", door)
	}
	return "does not answer", "Start 'umbra relay' there with the link and the pass, and open its UDP port. If it is running, check this computer's connection."
}
