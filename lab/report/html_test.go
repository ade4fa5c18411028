package report

import (
	"strings"
	"testing"
)

func TestPageKeepsTextAsTextAndNeedsNothingElse(t *testing.T) {
	const hostile = `</title><script src="x"></script>`
	r := &Report{
		Scenario: hostile, DurationS: 3, Notes: []string{hostile},
		Violations: []Violation{{Evidence: hostile}}, Faults: []Fault{{AtS: 1, Who: hostile}},
		Timeline:    []Second{{AtS: 0}, {AtS: 1, LagP50: 1}, {AtS: 2, LagP50: 2}},
		DepthUpload: []UploadBand{{0, []int{0, 3}}, {3, []int{2, 1}}},
	}
	var out strings.Builder
	if err := r.WriteHTML(&out); err != nil {
		t.Fatal(err)
	}
	for _, unwanted := range []string{"<script", "http", "NaN", "ZgotmplZ"} {
		if strings.Contains(out.String(), unwanted) {
			t.Errorf("the page holds %q", unwanted)
		}
	}
	for _, wanted := range []string{`d="M160 75.0L320 0.0"`, `--share: 75">3<`, `class="fault" x1="160"`} {
		if !strings.Contains(out.String(), wanted) {
			t.Errorf("the page lacks %q", wanted)
		}
	}
}
