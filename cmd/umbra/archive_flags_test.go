package main

import "testing"

func TestOnlyExportTakesTheStreamKeysEmptyName(t *testing.T) {
	for command, takes := range map[string]bool{"export": true, "ls": false} {
		cmd, _, err := newArchiveCommand().Find([]string{command})
		if err != nil {
			t.Fatal(err)
		}
		if err := cmd.ParseFlags([]string{"--telescope", ""}); (err == nil) != takes {
			t.Errorf("%s gives %v", command, err)
		}
	}
}
