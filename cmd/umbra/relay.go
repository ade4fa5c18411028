package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/fleet"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/viewer"
)

func newRelayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "relay LINK",
		Short: "Carry viewers and answer joiners from a server, with no player",
		Long: "Carries viewers and answers joiners, with no player. It is meant for a volunteer's server.\n\n" +
			"Open its UDP port in the firewall. The operator can then name it in the link, with 'umbra origin --entry'.",
		Example: "  umbra relay umbra://KEY@eclipse.example.org:7400 --name frankfurt-1 --upload 900Mbps",
	}
	run := addViewerFlags(cmd, "default a folder under the user's settings", "every address, port 7400")
	upload := addParsedFlag(cmd, "upload", "", viewer.ParseUpload, "the `RATE` that this server's connection can send (default measured)")
	gateway := cmd.Flags().String("gateway", "", "also serve the live stream as HLS on `ADDR`, read-only, for a web server or CDN to cache")
	name := addParsedFlag(cmd, "name", "", fleet.ParseName, "the `NAME` under which the operator's console lists this server (default the host name, if there is a pass)")
	pass := addParsedFlag(cmd, "pass", "", fleet.ParsePass, "the secret `PASS` from the console, which lists this server as one of the operator's own, and lets an origin stay behind it")
	config := addConfigFlag(cmd)
	waitForData := addWaitForDataFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cfg := viewer.Config{Headless: true, Relay: true, Gateway: *gateway, WaitForData: *waitForData}
		cfg.Upload, cfg.Name, cfg.Pass = upload.orZero(), name.orZero(), pass.orZero()
		if cfg.Name == "" && cfg.Pass != (fleet.Pass{}) { // a volunteer's host name is none of the operator's business
			cfg.Name, _ = os.Hostname()
		}
		if len(args) == 0 && config.path != "" {
			if config.link == "" {
				return fmt.Errorf("which broadcast? Put its link into %s, as: link = umbra://KEY@HOST:PORT", filepath.Base(config.path)) // a service is given only a copy
			}
			args = []string{config.link}
		}
		return run(args, cfg, func(r daemon.Ready) greeting {
			own := httpapi.OwnerURL(r.HTTP, r.Token)
			return greeting{own, [][2]string{{"Relay's page", r.HTTP}, {"With settings (secret)", own}, {"On other computers", r.SharedHTTP}, {"UDP port to open", r.Listen}, {"Gateway", r.Gateway}}}
		})
	}
	return cmd
}
