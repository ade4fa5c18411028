package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/kardianos/service"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
)

// serviceSetup is what a system-wide service needs besides its entry with the service manager.
// The zero value, for a user's own service, asks for nothing.
type serviceSetup struct {
	account string
	// program is where the program is copied to. Only administrators can write there, so
	// no other user can put another program in its place. On Linux it stays where it is.
	program string
	// The commands that give and take back the rights that the service needs.
	grant, revoke [][]string
}

// setupFor returns the setup on the system goos for a keeper with the given data folder.
func setupFor(goos string, c *service.Config, getenv func(string) string, data string) serviceSetup {
	switch {
	case goos == "windows":
		// Windows makes this account for the service. It has no password, and an ordinary user's rights.
		account := `NT SERVICE\` + serviceName
		program := getenv("ProgramFiles") + `\` + serviceName + `\umbra.exe`
		netsh, icacls := getenv("SystemRoot")+`\System32\netsh.exe`, getenv("SystemRoot")+`\System32\icacls.exe`
		return serviceSetup{
			account: account, program: program,
			grant: [][]string{
				{icacls, data, "/grant", account + ":(OI)(CI)M"},
				{netsh, "advfirewall", "firewall", "add", "rule", "name=" + serviceName, "dir=in", "action=allow", "protocol=UDP", "program=" + program},
			},
			revoke: [][]string{{netsh, "advfirewall", "firewall", "delete", "rule", "name=" + serviceName}},
		}
	case goos == "darwin" && !isUserService(c):
		const (
			program  = "/Library/PrivilegedHelperTools/" + serviceName + "/umbra"
			firewall = "/usr/libexec/ApplicationFirewall/socketfilterfw"
			out, log = "/var/log/" + serviceName + ".out.log", "/var/log/" + serviceName + ".err.log"
		)
		account := getenv("SUDO_USER")
		if account == "" || account == "root" {
			account = "nobody"
		}
		return serviceSetup{
			account: account, program: program,
			grant: [][]string{
				{"/usr/bin/touch", out, log},
				{"/usr/sbin/chown", "-R", account, data, out, log},
				{firewall, "--add", program},
				{firewall, "--unblockapp", program},
			},
			revoke: [][]string{{firewall, "--remove", program}},
		}
	case goos == "linux" && !isUserService(c):
		return linuxSetup(c.Executable, getenv("SUDO_USER"), data)
	}
	return serviceSetup{}
}

// linuxSetup runs the keeper as the user who called sudo, or else as an account of its own.
func linuxSetup(program, sudoUser, data string) serviceSetup {
	s := serviceSetup{account: sudoUser}
	if sudoUser == "" || sudoUser == "root" {
		s.account = serviceName
		s.grant = [][]string{{"systemd-sysusers", "--inline", "u " + serviceName + ` - "umbra keeper"`}}
	}
	// The folder may be a whole drive, so only umbra's own files in it change hands.
	s.grant = append(s.grant, []string{"chown", s.account, data})
	if _, err := os.Stat(filepath.Join(data, archive.Folder)); err == nil {
		s.grant = append(s.grant, []string{"chown", s.account, filepath.Join(data, archive.Folder)})
	}
	for _, name := range append(datadir.OwnFiles(data), archive.Contents(data)...) {
		s.grant = append(s.grant, []string{"chown", "-R", s.account, filepath.Join(data, name)})
	}
	// These fail now, and not in a log, if the program or the folder lies where that user cannot reach it.
	s.grant = append(s.grant,
		[]string{"runuser", "-u", s.account, "--", program, "--version"},
		[]string{"runuser", "-u", s.account, "--", "touch", filepath.Join(data, "lock")})
	return s
}

// localSetup is the setup on this computer. Undoing it needs no data folder.
func localSetup(c *service.Config, data string) serviceSetup {
	return setupFor(runtime.GOOS, c, os.Getenv, data)
}

// apply copies the running program into place and grants the rights. On Windows
// the service must be registered first, because that makes its account.
func (s serviceSetup) apply(running string, run func([]string) error) error {
	if s.program != "" && s.program != running {
		if err := copyProgram(running, s.program); err != nil {
			return err
		}
	}
	for _, command := range s.grant {
		if err := run(command); err != nil {
			return fmt.Errorf("giving the user %s the program and the data folder: %w", s.account, err)
		}
	}
	return nil
}

func copyProgram(from, to string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	return os.WriteFile(to, program, 0o755)
}

// undo removes the firewall rule and the copy of the program. One failure does not stop the rest.
func (s serviceSetup) undo(run func([]string) error) (err error) {
	if _, statErr := os.Stat(s.program); statErr != nil {
		return nil // apply has not been run
	}
	for _, command := range s.revoke {
		err = errors.Join(err, run(command))
	}
	return errors.Join(err, os.Remove(s.program), os.Remove(filepath.Dir(s.program)))
}

func runSystemCommand(command []string) error {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", filepath.Base(command[0]), err, out)
	}
	return nil
}
