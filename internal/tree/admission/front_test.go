package admission

import (
	"errors"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
	"umbra/lab/knownbug"
)

// asker is a joiner that keeps its number and its ticket.
type asker struct {
	host    int
	process uint8
	ticket  wire.Ticket
}

// ask reports whether the joiner gets one of so many permits, and queues it if not.
func (a *asker) ask(g *Gate, now unit.Instant, permits int) bool {
	g.classes[wire.OverIPv4].queue.round(now, 0)
	w := &wire.Welcome{Observed: host(a.host)}
	j := g.meet(now, w, &wire.Ask{Process: a.process, Ticket: a.ticket}, wire.OverIPv4)
	if a.ticket = w.Ticket; g.admits(now, permits, j) {
		w.Offers = make([]wire.Offer, 1)
	}
	g.answered(now, j, w)
	return len(w.Offers) > 0
}

// queueUp has a joiner come from each host in turn, and returns them and the time.
func queueUp(g *Gate, hosts ...int) (queue []*asker, now unit.Instant) {
	now = start
	for _, h := range hosts {
		queue = append(queue, &asker{host: h, process: newProcess()})
		now = now.Add(tuning.LeastQueueRetry)
		for _, a := range queue {
			a.ask(g, now, 0)
		}
	}
	return queue, now
}

// nextIn has the joiners ask for one permit, the latest first, and returns the index of the one that gets it, or -1.
func nextIn(g *Gate, now unit.Instant, queue []*asker) int {
	for i := len(queue) - 1; i >= 0; i-- {
		if queue[i].ask(g, now, 1) {
			return i
		}
	}
	return -1
}

func TestAShortQueueIsServedInOrder(t *testing.T) {
	g := testGate()
	for queue, now := queueUp(g, 1, 2, 3, 4, 5); len(queue) > 0; queue = queue[1:] {
		now = now.Add(tuning.LeastQueueRetry)
		if i := nextIn(g, now, queue); i != 0 {
			t.Fatalf("of %d, the place went to number %d", len(queue), i)
		}
	}
}

func TestASlotDoesNotWaitForOneThatHasLeftOrCannotUseIt(t *testing.T) {
	g := testGate()
	queue, now := queueUp(g, 1, 2, 3)
	queue[0].ask(g, now, 1)
	queue[0].ask(g, now, 0) // its permit did not work
	if i := nextIn(g, now, queue); i != 1 {
		t.Errorf("after the first has had its turn, the place goes to number %d", i)
	}
	g = testGate()
	queue, now = queueUp(g, 1, 2)
	if !queue[1].ask(g, now.Add(2*time.Second), 1) {
		t.Error("the place is kept for one that has stopped asking")
	}
}

func TestARepeatedFirstQuestionIsOneJoin(t *testing.T) {
	g, lone := testGate(), &asker{host: 1, process: newProcess()}
	for range 20 {
		lone.ticket = wire.Ticket{} // the answer was lost
		lone.ask(g, start, 0)
	}
	if later := (&asker{host: 2, process: newProcess()}); nextIn(g, start.Add(time.Second), []*asker{lone, later}) != 0 {
		t.Error("a later joiner went first")
	}
}

func TestOneProcessNumberDoesNotHideAnyNumberOfJoins(t *testing.T) {
	var c joinCounts
	var seen hostCount
	for range 40 {
		seen = c.count(start, host(1), 9, true)
	}
	if seen.joins <= tuning.ManyJoins {
		t.Errorf("40 first questions count as %d joins", seen.joins)
	}
}

func TestFurtherJoinersOfAnAddressWaitBehindOtherClassesToo(t *testing.T) {
	g := testGate()
	_, now := queueUp(g, 1, 2)
	office := joiner{class: wire.StrictIPv4, crowded: true, waited: time.Minute}
	g.want(office.class, now.Add(time.Minute))
	for stock, want := range map[wire.ByClass[int]]bool{
		{wire.OverIPv4: 2, wire.StrictIPv4: 2}: false,
		{wire.OverIPv4: 4, wire.StrictIPv4: 4}: true,
		{wire.StrictIPv4: 1}:                   true,
	} {
		if _, turn := g.judge(now, stock, office); turn != want {
			t.Errorf("with the permits %v and two others waiting, its turn is %v", stock, turn)
		}
	}
}

func TestTheLongestWaitingOfAllClassesGoesFirst(t *testing.T) {
	g := testGate()
	_, now := queueUp(g, 1, 2)
	g.want(wire.StrictIPv4, now.Add(time.Minute))
	var seen error
	if _, turn := g.judge(now, wire.ByClass[int]{wire.OverIPv4: 1, wire.StrictIPv4: 1}, joiner{class: wire.StrictIPv4}); turn {
		seen = errors.New("a newcomer got the only permit while two others waited")
	}
	knownbug.Open(t, "A joiner can get a place before one that has waited longer behind another kind of network.", seen)
}

func TestTheFurtherJoinersOfAnAddressStayBehindOthersAtANewRun(t *testing.T) {
	queue, now := queueUp(testGate(), 1, 1, 1, 1, 1, 1, 1, 2)
	g := testGate()
	for _, a := range queue {
		a.ask(g, now, 0)
	}
	if queue[4].ask(g, now, 5) || !queue[7].ask(g, now, 5) {
		t.Error("a further joiner from the crowded address is ahead of the one from another")
	}
}

func TestOnlyTheFurtherJoinersOfAnAddressWaitBehindOthers(t *testing.T) {
	g := testGate()
	queue, now := queueUp(g, 1, 1, 1, 1, 1, 1, 1, 2)
	if i := nextIn(g, now, queue); i != 0 {
		t.Errorf("the first place went to number %d", i)
	}
	if queue[6].ask(g, now, 4) || !queue[7].ask(g, now, 4) {
		t.Error("the last joiner from the crowded address is not behind the one from another")
	}
}

// One slot comes free each second, and two joiners from new addresses come for it.
func TestASchoolGetsItsTurnsWhereTheQueueAlwaysStands(t *testing.T) {
	const school = 1
	g := testGate()
	g.classes[wire.OverIPv4].full = true
	queue, now := queueUp(g, slices.Repeat([]int{school}, 100)...)
	admitted := map[bool]int{}
	for second := range 120 {
		now = now.Add(time.Second)
		g.classes[wire.OverIPv4].queue.round(now, time.Second)
		queue = append(queue, &asker{host: 10 + 2*second, process: newProcess()}, &asker{host: 11 + 2*second, process: newProcess()})
		permits, at := 1, now
		queue = slices.DeleteFunc(queue, func(a *asker) bool {
			at = at.Add(time.Microsecond)
			if !a.ask(g, at, permits) {
				return false
			}
			permits--
			admitted[a.host == school]++
			return true
		})
		for _, a := range queue {
			a.ask(g, now.Add(time.Second-tuning.LeastQueueRetry), 0)
		}
	}
	if admitted[true] < 30 || admitted[false] < 50 {
		t.Errorf("of 120 places, the school got %d and the others %d", admitted[true], admitted[false])
	}
}
