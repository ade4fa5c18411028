package main

import (
	"fmt"
	"strings"

	"github.com/kardianos/service"
)

func isUserService(c *service.Config) bool { return c.Option["UserService"] == true }

// systemdUnit replaces the library's unit, which never starts at a user's
// login and lets systemd expand the % and $ in a folder's name.
func systemdUnit(c *service.Config) string {
	command := systemdWord(c.Executable)
	for _, arg := range c.Arguments {
		// Variables are expanded in the arguments only.
		command += " " + systemdWord(strings.ReplaceAll(arg, "$", "$$"))
	}
	target, user := "multi-user.target", "User="+strings.ReplaceAll(c.UserName, "%", "%%")+"\n"
	if isUserService(c) {
		target, user = "default.target", ""
	}
	return fmt.Sprintf(`[Unit]
Description=%s
After=network.target

[Service]
%sExecStart=%s
Restart=on-failure
RestartSec=30
NoNewPrivileges=yes

[Install]
WantedBy=%s
`, c.Description, user, command, target)
}

// systemdWord quotes one word of a command line. It also hides braces, since
// the library reads the unit as a template.
func systemdWord(text string) string {
	word := []byte{'"'}
	for _, b := range []byte(text) {
		switch {
		case b == '%':
			word = append(word, "%%"...)
		case b < ' ' || b > '~' || strings.IndexByte(`"\{`, b) >= 0:
			word = fmt.Appendf(word, `\x%02x`, b)
		default:
			word = append(word, b)
		}
	}
	return string(append(word, '"'))
}
