// Package browser runs the page that needs no install in a real headless browser, and shows it to
// the lab and to tests as a program would look: with /played and /status.
package browser

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
)

// The browsers, by the names of their programs in Debian.
const (
	Chromium = "chromium"
	Firefox  = "firefox-esr"
)

// noNames lets Chromium look up nothing but its neighbours. Its rules also apply to IP addresses, so what ends in a digit is left out.
const noNames = "MAP * ~NOTFOUND, EXCLUDE *.local, EXCLUDE *0, EXCLUDE *1, EXCLUDE *2, EXCLUDE *3, EXCLUDE *4, EXCLUDE *5, EXCLUDE *6, EXCLUDE *7, EXCLUDE *8, EXCLUDE *9"

// ownPages are the features by which Chromium prepares pages of its own, which nobody sees here. They more than double the work of its start.
const ownPages = "WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,PreloadTopChromeWebUI,InitialWebUI,SpareRendererForSitePerProcess"

const phoneAgent = "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Mobile Safari/537.36"

// firefoxSettings stop Firefox from calling its maker or showing a welcome. The last one lets a test's peers be on loopback.
const firefoxSettings = `user_pref("network.dns.disabled", true);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("browser.shell.checkDefaultBrowser", false);
user_pref("media.peerconnection.ice.loopback", true);
`

// Config says which browser shows what.
type Config struct {
	Program string // Chromium or Firefox
	Profile string // a folder for all that it writes
	Address string
	Phone   bool // Chromium then says that it is one
}

// Command prepares a run of the browser, which can look up no name. The browser starts further processes.
func Command(ctx context.Context, c Config) (*exec.Cmd, error) {
	args := []string{"--headless", "--no-remote", "--profile", c.Profile}
	if c.Program == Chromium {
		args = []string{"--headless", "--no-sandbox", "--disable-gpu", "--user-data-dir=" + c.Profile, "--no-first-run",
			"--remote-debugging-port=0", // without which a headless browser exits
			"--no-proxy-server", "--host-resolver-rules=" + noNames, "--disable-background-networking",
			"--disable-features=" + ownPages,
			"--disable-component-update", "--disable-crash-reporter", "--disable-extensions", "--force-prefers-reduced-motion", "--enable-logging=stderr"}
		if c.Phone {
			args = append(args, "--user-agent="+phoneAgent)
		}
	} else if err := os.WriteFile(filepath.Join(c.Profile, "user.js"), []byte(firefoxSettings), 0o644); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, c.Program, append(args, c.Address)...)
	cmd.Env = append(os.Environ(), "HOME="+c.Profile, "XDG_CACHE_HOME=", "XDG_CONFIG_HOME=")
	return cmd, cmd.Err
}
