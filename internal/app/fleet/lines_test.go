package fleet

import (
	"fmt"
	"testing"
)

// startCopy starts a server that has another's key.
func (w *world) startCopy(of *server, name, addr string) *server {
	s := w.start(name, addr, pass)
	s.cfg.Key = of.cfg.Key
	s.Member = NewMember(s.cfg)
	return s
}

func TestServersFromOneDiskImageEachHaveALine(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a", "198.51.100.1:7400", pass)
		w.run(1)
		w.startCopy(a, "a", "198.51.100.2:7400")
		b := w.startCopy(a, "b", "198.51.100.3:7400")
		w.run(goneAfter)
		w.wantList("own a up, own a up, own b up")
		w.wantWarnings("copies of one disk do: 3")
		w.kill(b)
		w.run(goneAfter)
		w.wantList("own b silent, own a up, own a up")

		saved := w.list.Servers()
		for _, diskTakes := range []int{0, 2} {
			w.startOrigin()
			w.run(diskTakes)
			w.list.recall(saved)
			w.run(goneAfter)
			w.wantList("own b silent, own a up, own a up")
		}
	})
}

func TestAServerThatComesBackLateOrElsewhereHasRestarted(t *testing.T) {
	for _, down := range []int{0, 30} {
		for _, addr := range []string{"198.51.100.1:7400", "198.51.100.2:7400"} {
			inWorld(t, func(w *world) {
				a := w.start("a", "198.51.100.1:7400", pass)
				w.run(2)
				w.kill(a)
				w.run(down)
				w.startCopy(a, "a", addr)
				w.run(goneAfter)
				w.wantList("own a up")
				w.wantWarnings("started again in the last minute: 1")
			})
		}
	}
}

func TestAServerThatIsReplacedBeforeItIsMissedHasOneLine(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a", "198.51.100.1:7400", pass)
		w.start("a", "198.51.100.2:7400", pass)
		w.run(2)
		w.running = nil
		w.start("a", "198.51.100.3:7400", pass)
		w.run(goneAfter)
		w.wantList("own a silent, own a up") // it replaces only one of the two
	})
}

func TestAServerThatComesBackWithANewNameAndAddressKeepsItsLine(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.start("a", "198.51.100.1:7400", pass)
		w.run(2)
		w.kill(a)
		w.run(30)
		w.startCopy(a, "b", "198.51.100.2:7400")
		w.run(goneAfter)
		w.wantList("own b up")
	})
}

func TestCopiesOfOneServerKeepToTheListsBound(t *testing.T) {
	list := NewList()
	for i := range 2 * maxPerNetwork {
		list.place(&entry{Server: Server{Key: "one", Copy: fmt.Sprint(i), State: Stopped}})
	}
	if got := len(list.Servers()); got != maxPerNetwork {
		t.Errorf("it has %d lines", got)
	}
}
