package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/viewer"
	"umbra/internal/net/invite"
)

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "watch LINK",
		Short:   "Watch a broadcast, and relay it to others",
		Example: "  umbra watch umbra://KEY@eclipse.example.org:7400 --max-upload 10Mbps --open",
	}
	run := addViewerFlags(cmd, "default a folder under the user's settings", "every address, a free port")
	saveData := cmd.Flags().Bool("save-data", false, "take only the small picture, and relay nothing")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var cfg viewer.Config
		if cmd.Flags().Changed("save-data") {
			cfg.SaveData = saveData
		}
		return run(args, cfg, func(r daemon.Ready) greeting {
			own := httpapi.OwnerURL(r.HTTP, r.Token)
			return greeting{own, [][2]string{{"Player", r.HTTP}, {"With settings (secret)", own}, {"VLC or mpv", r.HTTP + "/live.ts"}, {"On other computers", r.SharedHTTP}}}
		})
	}
	return cmd
}

// addViewerFlags registers what watch, keep and relay share. The function that it
// returns completes a configuration from them, and runs it.
func addViewerFlags(cmd *cobra.Command, data, listen string) func([]string, viewer.Config, func(daemon.Ready) greeting) error {
	var serve serveFlags
	serve.add(cmd, data, listen, "127.0.0.1, a free port")
	maxUpload := addParsedFlag(cmd, "max-upload", "", viewer.ParseMaxUpload, "never send faster than `RATE`, such as 5Mbps")
	monthlyCap := addParsedFlag(cmd, "monthly-cap", "", viewer.ParseMonthlyCap, "stop helping after `SIZE` of traffic in a month, such as 500GB")
	keep := addParsedFlag(cmd, "keep", "", viewer.ParseKeep, "keep up to `SIZE` of the archive, such as 20GB")

	return func(args []string, cfg viewer.Config, greet func(daemon.Ready) greeting) (err error) {
		if len(args) == 0 {
			return fmt.Errorf("which broadcast? Give its link: %s umbra://KEY@HOST:PORT", cmd.CommandPath())
		}
		if len(args) > 1 {
			return fmt.Errorf("one link is enough, and %q follows it. Put a link with spaces in quotes", args[1])
		}
		if cfg.Link, err = invite.Parse(args[0]); err != nil {
			return err
		}
		keepHeapSmall()
		ctx, options, _ := serve.start(cmd, false, greet)
		cfg.Options, cfg.MaxUpload, cfg.Keep = options, maxUpload.value, keep.value
		cfg.MonthlyCap = monthlyCap.value
		return viewer.Run(ctx, cfg)
	}
}
