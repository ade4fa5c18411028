package main

import (
	"errors"

	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/viewer"
)

const waitForDataFlag = "wait-for-data"

func addWaitForDataFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool(waitForDataFlag, false, "wait until the data folder's drive is mounted, and never make a new folder")
}

func newKeepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keep LINK --data DIR --keep SIZE",
		Short:   "Store and serve part of the archive, also long after the event",
		Example: "  umbra keep umbra://KEY@eclipse.example.org:7400 --data eclipse --keep 200GB",
	}
	run := addViewerFlags(cmd, "required", "every address, a free port")
	retire := cmd.Flags().Bool("retire", false, "hand everything over to other keepers, then exit")
	waitForData := addWaitForDataFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flag("data").Value.String() == "" {
			return errors.New("a keeper needs --data DIR, a folder for what it keeps")
		}
		return run(args, viewer.Config{Headless: true, Retire: *retire, WaitForData: *waitForData}, func(r daemon.Ready) greeting {
			own := httpapi.OwnerURL(r.HTTP, r.Token)
			return greeting{own, [][2]string{{"Keeper's page", r.HTTP}, {"With settings (secret)", own}, {"On other computers", r.SharedHTTP}, {"Data", r.Data}}}
		})
	}
	return cmd
}
