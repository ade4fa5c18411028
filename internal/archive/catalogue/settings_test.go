package catalogue

import (
	"slices"
	"testing"
)

func TestASettingOfAnEarlierReleaseIsReadAndCanBeReplaced(t *testing.T) {
	var r Records
	r.Note(Record(File{Name: "setting/dGl0bGU/=THV4b3I", Seq: 1}))
	if got := r.Settings(); !slices.Equal(got, []Setting{{"title", "Luxor", 1}}) {
		t.Errorf("it reads as %v", got)
	}
	later := Setting{"title", "../100%2F/=", 2}
	record, err := later.Decision()
	r.Note(Record(record))
	if got := r.Settings(); err != nil || !slices.Equal(got, []Setting{later}) {
		t.Errorf("a later one gives %v, %v", got, err)
	}
}
