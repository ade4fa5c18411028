// Switchoff checks that each transcript of the tree fails when its rule is switched off. It makes each
// edit of switches.txt in an overlay, so no source file changes. Run it from the repository's root:
//
//	go run ./tools/switchoff [-workers N] [TRANSCRIPT...]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const folder = "./internal/tree/transcripts"

// edit switches one rule off.
type edit struct{ transcript, file, old, new string }

func main() {
	workers := flag.Int("workers", 4, "tests to run at once")
	flag.Parse()
	log.SetFlags(0)
	edits, err := readEdits(filepath.Join(folder, "switches.txt"))
	if err != nil {
		log.Fatal(err)
	}
	if flag.NArg() > 0 {
		edits = slices.DeleteFunc(edits, func(e edit) bool { return !slices.Contains(flag.Args(), e.transcript) })
	}
	if len(edits) == 0 {
		log.Fatal("switches.txt has no edit for these transcripts")
	}
	if out, err := exec.Command("go", "test", folder).CombinedOutput(); err != nil {
		log.Fatalf("the transcripts fail with every rule on:\n%s", out)
	}
	var group errgroup.Group
	group.SetLimit(*workers)
	results := make([]error, len(edits))
	for i, e := range edits {
		group.Go(func() error {
			if results[i] = e.try(); results[i] != nil {
				log.Printf("%s (%s): %v", e.transcript, e.old, results[i])
			}
			return results[i]
		})
	}
	err = group.Wait()
	missed := slices.DeleteFunc(results, func(err error) bool { return err == nil })
	fmt.Printf("%d of %d edits make their transcript fail\n", len(edits)-len(missed), len(edits))
	if err != nil {
		os.Exit(1)
	}
}

// readEdits reads paragraphs of three lines: "TRANSCRIPT FILE", "- OLD TEXT" and "+ NEW TEXT".
func readEdits(path string) (edits []edit, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		if strings.HasPrefix(paragraph, "#") {
			continue
		}
		lines := strings.Split(paragraph, "\n")
		names := strings.Fields(lines[0])
		if len(lines) != 3 || len(names) != 2 || !strings.HasPrefix(lines[1], "- ") || !strings.HasPrefix(lines[2], "+") {
			return nil, fmt.Errorf("%s: this is not an edit:\n%s", path, paragraph)
		}
		edits = append(edits, edit{names[0], filepath.Join("internal", names[1]), lines[1][2:], strings.TrimSpace(lines[2][1:])})
	}
	return edits, nil
}

// apply returns the file's text with the edit made.
func (e edit) apply() ([]byte, error) {
	source, err := os.ReadFile(e.file)
	if err != nil {
		return nil, err
	}
	if count := strings.Count(string(source), e.old); count != 1 {
		return nil, fmt.Errorf("%s has the old text %d times", e.file, count)
	}
	return []byte(strings.Replace(string(source), e.old, e.new, 1)), nil
}

// try returns nil if the transcript's output changes under the edit.
func (e edit) try() error {
	text, err := e.apply()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "switchoff")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	edited, overlay := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{e.file: edited}})
	if err := errors.Join(os.WriteFile(edited, text, 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return err
	}
	out, err := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-timeout=1m", "-run", "Rules/^"+e.transcript+"$", folder).CombinedOutput()
	switch {
	case err == nil:
		return errors.New("the transcript still passes")
	case !strings.Contains(string(out), "expected"):
		return fmt.Errorf("the test fails for another reason:\n%.600s", out)
	}
	return nil
}
