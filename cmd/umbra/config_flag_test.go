package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAConfigFileStandsInItsPlaceAmongTheFlags(t *testing.T) {
	for text, want := range map[string]string{
		"":                                      "before 5Mbps",
		"\ufeff# x\r\n\r\nNAME=a = 'b' #$c\r\n": "a = 'b' #$c 5Mbps",
		"--name =\npass =\nupload = 1Gbps\nlink=": "before 5Mbps",
		"\nnmae = a":                          "line 2: it must begin with",
		"umbra://key@host:7400":               "line 1: it must begin with",
		"config = relay.conf":                 "line 1: it must begin with",
		"pass = abc":                          "a pass has 32",
		"name = a\u202eb":                     "a name cannot have",
		strings.Repeat("#", maxConfigBytes+1): "the file has over",
	} {
		path, cmd := filepath.Join(t.TempDir(), "relay.conf"), newRelayCommand()
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		err := cmd.ParseFlags([]string{"--name", "before", "--config", path, "--upload", "5Mbps"})
		got := cmd.Flag("name").Value.String() + " " + cmd.Flag("upload").Value.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%.40q gave %q, want %q", text, got, want)
		}
	}
}

// systemd gives a service only a temporary copy of the file.
func TestARelayWithNoLinkDoesNotSendItsOwnerToACopyOfItsSettings(t *testing.T) {
	folder, cmd := t.TempDir(), newRelayCommand()
	path := filepath.Join(folder, "relay.conf")
	if err := errors.Join(os.WriteFile(path, []byte("link =\n"), 0o600), cmd.ParseFlags([]string{"--config", path})); err != nil {
		t.Fatal(err)
	}
	if err := cmd.RunE(cmd, nil); err == nil || !strings.Contains(err.Error(), "relay.conf") || strings.Contains(err.Error(), folder) {
		t.Errorf("it says: %v", err)
	}
}
