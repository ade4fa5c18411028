package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kardianos/service"
)

func TestASystemServiceGetsAFirewallRuleAndFewRights(t *testing.T) {
	env := map[string]string{"ProgramFiles": `C:\Program Files`, "SystemRoot": `C:\Windows`}
	const data = `my "disk" & more`
	for _, c := range []struct{ goos, sudoUser, account, program, opens, closes string }{
		{"windows", "", `NT SERVICE\umbra-keeper`, `C:\Program Files\umbra-keeper\umbra.exe`,
			"add rule name=umbra-keeper dir=in action=allow protocol=UDP program=", "delete rule name=umbra-keeper"},
		{"darwin", "ada", "ada", "/Library/PrivilegedHelperTools/umbra-keeper/umbra", "--unblockapp ", "--remove"},
		{"darwin", "root", "nobody", "/Library/PrivilegedHelperTools/umbra-keeper/umbra", "--unblockapp ", "--remove"},
	} {
		env["SUDO_USER"] = c.sudoUser
		s := setupFor(c.goos, &service.Config{}, func(key string) string { return env[key] }, data)
		opensData := func(command []string) bool {
			return slices.Contains(command, data) && strings.Contains(fmt.Sprint(command), c.account)
		}
		if s.account != c.account || s.program != c.program || !slices.ContainsFunc(s.grant, opensData) ||
			!strings.Contains(fmt.Sprint(s.grant), c.opens+c.program) || !strings.Contains(fmt.Sprint(s.revoke), c.closes) {
			t.Errorf("%s: %+v", c.goos, s)
		}
	}
	own := &service.Config{Option: service.KeyValue{"UserService": true}}
	if s := setupFor("darwin", own, os.Getenv, data); s.account != "" || s.program != "" {
		t.Errorf("a user's own service needs %+v", s)
	}
}

func TestServiceSetupIsUndoneEvenIfACommandFails(t *testing.T) {
	running, folder := filepath.Join(t.TempDir(), "download"), filepath.Join(t.TempDir(), serviceName)
	if err := os.WriteFile(running, []byte("program"), 0o600); err != nil {
		t.Fatal(err)
	}
	s := serviceSetup{program: filepath.Join(folder, "umbra"), grant: [][]string{{"open"}}, revoke: [][]string{{"close"}}}
	var ran []string
	refused := errors.New("refused")
	run := func(command []string) error { ran = append(ran, command...); return refused }
	err := s.apply(running, run)
	if copied, _ := os.ReadFile(s.program); !errors.Is(err, refused) || string(copied) != "program" {
		t.Errorf("apply: %v, and the copy holds %q", err, copied)
	}
	err = s.undo(run)
	if _, statErr := os.Stat(folder); !errors.Is(err, refused) || statErr == nil || !slices.Equal(ran, []string{"open", "close"}) {
		t.Errorf("undo: %v; the folder: %v; commands: %v", err, statErr, ran)
	}
}

func TestTheLinuxServiceDoesNotRunAsRoot(t *testing.T) {
	data := t.TempDir()
	for _, name := range []string{"peer.key", "settings.json.copy", "traffic.json", "holiday.json"} {
		if err := os.WriteFile(filepath.Join(data, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for sudoUser, account := range map[string]string{"": serviceName, "root": serviceName, "ada": "ada"} {
		c := &service.Config{Executable: "/usr/local/bin/umbra"}
		s := setupFor("linux", c, func(string) string { return sudoUser }, data)
		c.UserName = s.account
		if unit := systemdUnit(c); !strings.Contains(unit, "\nUser="+account+"\n") {
			t.Errorf("with SUDO_USER=%q the unit is:\n%s", sudoUser, unit)
		}
		commands := fmt.Sprint(s.grant)
		if strings.Contains(commands, "sysusers") != (account == serviceName) || strings.Contains(commands, "holiday") ||
			!strings.Contains(commands, "peer.key") || !strings.Contains(commands, "settings.json.copy") || !strings.Contains(commands, "traffic.json") {
			t.Errorf("with SUDO_USER=%q it runs %s", sudoUser, commands)
		}
	}
}
