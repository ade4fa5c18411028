package downstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestOnlyAFullCrowdsSuddenLossIsACollapse(t *testing.T) {
	for name, c := range map[string]struct {
		sizes                  []uint32 // a second apart
		roomy, deaf, collapsed bool
	}{
		"most of a crowd goes":  {sizes: []uint32{360, 200, 100}, collapsed: true},
		"half of it goes":       {sizes: []uint32{360, 180}},
		"the audience is small": {sizes: []uint32{150, 10}},
		"people drift away":     {sizes: []uint32{360, 330, 300, 270, 240, 210, 180, 150, 120, 90}},
		"there is room":         {sizes: []uint32{360, 100}, roomy: true},
		"the origin is cut off": {sizes: []uint32{360, 0}, deaf: true},
		"it was long ago":       {sizes: []uint32{360, 50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 50}},
	} {
		var tree collapse
		now := unit.Instant(time.Hour)
		for _, size := range c.sizes {
			now = now.Add(time.Second)
			tree.note(now, size, !c.roomy, !c.deaf)
		}
		if collapsed := now < tree.until; collapsed != c.collapsed {
			t.Errorf("%s: collapsed is %v", name, collapsed)
		}
	}
}
