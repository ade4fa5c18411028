package catalogue

import (
	"testing"

	"umbra/internal/base/codec"
)

func TestANameIsFoundHoweverItIsSpelt(t *testing.T) {
	for stored, typed := range map[string]string{"e\u0301clipse": "éclipse", "éclipse": "e\u0301clipse", "%E9clipse": "\xe9clipse"} {
		e := &Entry{Telescope: stored, Files: []File{{Name: stored + "/" + stored + ".fits"}}}
		for _, filter := range []Filter{{Name: typed}, {Name: typed + ".f*"}, {Telescope: typed}, {Wanted: []string{typed + "/" + typed}}} {
			var sent Filter
			if err := codec.Decode(codec.Encode(filter), &sent); err != nil {
				t.Fatal(err)
			}
			for _, f := range []Filter{filter, sent} {
				m, _ := f.Matcher()
				if items := m.Pick(e); len(items) != 1 || len(f.Unmatched(items)) > 0 {
					t.Errorf("%+q does not find %+q", append(f.Wanted, f.Name, f.Telescope), stored)
				}
			}
		}
	}
}
