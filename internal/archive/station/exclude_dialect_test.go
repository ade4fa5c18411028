package station

import "testing"

func TestAListOrAQuotedPatternIsRefused(t *testing.T) {
	for pattern, refused := range map[string]bool{
		"*.txt,*.log": true, "*.txt, *.log": true, "*.txt;logs/*": true, "*.txt *.log": true, "'*.txt'": true, `"private"`: true,
		"*.txt": false, "M31, *": false, "* copy *": false, "Tom's *": false,
	} {
		job := AddJob{Paths: []string{t.TempDir()}, WorkDir: t.TempDir(), Exclude: []string{pattern}}
		if err := job.checkExcludes(); (err != nil) != refused {
			t.Errorf("%s gives %v", pattern, err)
		}
	}
}
