package sim

import (
	"time"

	"umbra/lab/check"
)

// consoleEvery is how often the origin's figures are read. It is no divisor of a second, so readings fall in every part of one.
const consoleEvery = 450 * time.Millisecond

// readConsole shows the checker the figures that the origin's operator would see.
func (p *process) readConsole() {
	h := p.host
	if h.now < p.readAt {
		return
	}
	p.readAt = h.now + consoleEvery
	saw := func(figure check.Figure, value int) { h.sim.checker.Console.SawFigure(p.id, h.now, figure, value) }
	if p.origin.Full.Acting() == nil {
		saw(check.StandingBy, 0)
		return
	}
	watching, behind, queue := check.NotKnown, check.NotKnown, check.NotKnown
	origin := p.node.Status(p.now()).Origin
	if h.sim.Console != nil {
		h.sim.Console(origin)
	}
	if people := origin.People; people != nil {
		saw(check.Unanswered, p.handshakes.Unanswered(p.now()))
		saw(check.Unheard, int(origin.Caveats.Unheard))
		watching, behind, queue = int(people.Watching), int(people.Behind), int(people.Queued)
	}
	saw(check.Watching, watching)
	if origin.People != nil && h.sim.scenario.Stream.SmallMbps > 0 {
		saw(check.Small, int(origin.Small))
	}
	saw(check.Behind, behind)
	saw(check.Queue, queue)
	if a := p.archivist; a != nil && a.registrar != nil {
		archived := check.NotKnown
		if s := a.registrar.Status(); a.registrar.Freshness.CaughtUp() {
			archived = int(s.ChunksArchived + s.FilesArchived)
		}
		saw(check.Archived, archived)
	}
}
