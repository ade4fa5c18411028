package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kardianos/service"

	"umbra/internal/app/datadir"
)

func TestSystemdUnitKeepsTextAsText(t *testing.T) {
	c := &service.Config{
		Executable: "/opt/my $apps/umbra",
		Arguments:  []string{"--data=/mnt/100% \"é\" $HOME {{x}}\\\nUser=root"},
		Option:     service.KeyValue{"UserService": true},
	}
	unit := systemdUnit(c)
	for _, line := range []string{
		`ExecStart="/opt/my $apps/umbra" "--data=/mnt/100%% \x22\xc3\xa9\x22 $$HOME \x7b\x7bx}}\x5c\x0aUser=root"`,
		"WantedBy=default.target",
	} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("no line %s in:\n%s", line, unit)
		}
	}
	c.Option["UserService"] = false
	if unit := systemdUnit(c); !strings.Contains(unit, "WantedBy=multi-user.target") {
		t.Errorf("the system's unit does not start at boot:\n%s", unit)
	}
}

func TestAServiceWithAPassWaitsForItsDrive(t *testing.T) {
	data := filepath.Join(t.TempDir(), "unmounted")
	k := &keeperService{args: []string{relayArgument, "LINK", "--data=" + data, "--config=" + filepath.Join(data, datadir.ServiceFile)}}
	// A service that fails ends this process.
	if err := errors.Join(k.Start(nil), k.Stop(nil)); err != nil {
		t.Fatal(err)
	}
}
