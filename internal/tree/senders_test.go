package tree_test

import (
	"slices"
	"testing"
	"time"
)

func TestAViewerNamesTheParentThatItHasJustLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*twins, *machine){
		"dies":  func(_ *twins, parent *machine) { parent.Node = nil },
		"quits": func(w *twins, parent *machine) { parent.Quit(w.now) },
		"wakes": func(w *twins, parent *machine) { parent.Woke(w.now) }, // it closes its children's connections
	} {
		w := newTwins(t)
		w.backup.Node, w.first.config.Upload = nil, 3*streamRate
		w.start(w.first)
		relays := w.join(2, hasIPv4, 5*streamRate, false)
		viewer := w.watch(1)[0]
		w.run(5 * time.Second)
		old := viewer.Status(w.now).Parent
		i := slices.IndexFunc(relays, func(m *machine) bool { return m.config.Self == old })
		if i < 0 {
			t.Fatal("the viewer is under no relay")
		}
		lose(w, relays[i])
		moved := false
		for range 30 {
			w.run(100 * time.Millisecond)
			s := viewer.Status(w.now)
			if moved = s.Parent != old; moved && !slices.Contains(s.AlsoFrom, old) {
				t.Errorf("after its parent %v %s, it names %v and %v", old, name, s.Parent, s.AlsoFrom)
				break
			}
		}
		if !moved {
			t.Errorf("it stays with a parent that %s", name)
		}
	}
}
