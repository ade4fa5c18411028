package netmodel

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLinkSerialisesAndDropsTheTail(t *testing.T) {
	l := NewLink(1, 100*time.Millisecond) // 1,250 bytes take 10 ms
	got := l.SendTrain(0, 1250, 50)
	if want := (Train{First: 10 * time.Millisecond, Gap: 10 * time.Millisecond, Count: 11}); got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	if _, ok := l.Send(0, 40); ok {
		t.Error("a full queue took a datagram")
	}
	if done, ok := l.Send(time.Second, 1250); !ok || done != 1010*time.Millisecond {
		t.Errorf("an idle link finished at %v, %v", done, ok)
	}
}

func TestTrainEqualsSingleSends(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	whole := NewLink(3.7, 80*time.Millisecond)
	single := whole
	var now time.Duration
	for range 5000 {
		now += time.Duration(r.IntN(40e6))
		size, count := 40+r.IntN(1400), 1+r.IntN(30)
		train := whole.SendTrain(now, size, count)
		for i := range count {
			done, ok := single.Send(now, size)
			if ok != (i < train.Count) || ok && done != train.At(i) {
				t.Fatalf("datagram %d of %+v left at %v, %v", i, train, done, ok)
			}
		}
	}
}

func TestLossShare(t *testing.T) {
	for _, share := range []float64{0, 0.02, 1} {
		l, lost := NewLine(0, 1, 1, Quality{}, 7), 0.0
		for range 100000 {
			if l.Loses(share, share) {
				lost++
			}
		}
		if got := lost / 100000; got < share*0.9 || got > share*1.1 {
			t.Errorf("lost %v, want %v", got, share)
		}
	}
}

func TestReach(t *testing.T) {
	var well Reach
	mute, inside, down := Reach{Mute: true}, Reach{Sides: 1}, Reach{Down: true}
	for _, c := range []struct {
		from, to Reach
		want     bool
	}{
		{well, well, true}, {well, mute, true}, {mute, well, false}, {inside, inside, true},
		{inside, well, false}, {well, inside, false}, {down, well, false}, {well, down, false},
	} {
		if got := c.from.Passes(c.to); got != c.want {
			t.Errorf("%+v to %+v: %v", c.from, c.to, got)
		}
	}
}

func TestNAT(t *testing.T) {
	a, b := Endpoint{IP: 1, Port: 10}, Endpoint{IP: 2, Port: 10}
	for _, symmetric := range []bool{false, true} {
		n := NewNAT(symmetric, 3)
		toA, _ := n.Out(0, 5000, a)
		if _, ok := n.In(0, b, toA); ok {
			t.Error("a stranger got in")
		}
		if _, ok := n.In(0, Endpoint{IP: 1, Port: 11}, toA); ok {
			t.Error("another port of a known address got in")
		}
		if toB, _ := n.Out(0, 5000, b); (toB != toA) != symmetric {
			t.Errorf("symmetric %v: outer ports %d and %d", symmetric, toA, toB)
		}
		for now := time.Duration(0); now <= 3*MappingLife; now += MappingLife / 2 {
			if again, _ := n.Out(now, 5000, a); again != toA {
				t.Fatalf("a busy flow moved from port %d to %d", toA, again)
			}
		}
		if inner, ok := n.In(4*MappingLife-1, a, toA); !ok || inner != 5000 {
			t.Errorf("a reply reached port %d, %v", inner, ok)
		}
		if _, ok := n.In(4*MappingLife, a, toA); ok {
			t.Error("an expired flow let a datagram in")
		}
	}
}

func TestNATTableIsBounded(t *testing.T) {
	n := NewNAT(true, 1)
	for ip := range uint32(maxFlows + 1) {
		if _, ok := n.Out(0, 1, Endpoint{IP: ip, Port: 1}); ok != (ip < maxFlows) {
			t.Fatalf("flow %d: %v", ip, ok)
		}
	}
	if _, ok := n.Out(MappingLife, 1, Endpoint{IP: 0, Port: 2}); !ok {
		t.Error("the table stayed full after its flows expired")
	}
}
