package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"umbra"
	"umbra/internal/app/demo"
	"umbra/internal/app/httpapi"
)

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run an origin, 20 viewers and 4 keepers on this machine",
		Long: "Runs an origin that plays a built-in eclipse, 20 viewers and 4 keepers, each\n" +
			"its own process, and opens a page in which your browser joins them as one more\n" +
			"viewer. A further one plays the small picture. Nothing leaves this machine, and\n" +
			"Ctrl+C removes it all.",
		Args: cobra.NoArgs,
	}
	var output outputFlags
	output.add(cmd)
	cmd.Flags().Lookup("open").Usage += " (the default without --json)"
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("open") {
			output.open = !output.json
		}
		program, err := os.Executable()
		if err != nil {
			return err
		}
		queueOutput(cmd, output.json)
		fmt.Fprintln(cmd.ErrOrStderr(), "Starting an origin, 20 viewers and 4 keepers. Ctrl+C ends them.")
		return demo.Run(cmd.Context(), program, umbra.Source, cmd.ErrOrStderr(), func(r demo.Ready) {
			own := func(page string) string { return httpapi.OwnerURL(page, r.Tokens[page]) }
			output.announce(cmd.OutOrStdout(), r, greeting{cmp.Or(r.Site, own(r.HTTP)), [][2]string{
				{"Watch in a browser", r.Site},
				{"To go back", "Press a marker or the timeline under the picture, and then Live."},
				{"The replay", r.Replay},
				{fmt.Sprintf("A program's player, %d hops down", r.Depth), own(r.HTTP)},
				{"The small picture", own(r.Small)},
				{"Console", r.Console},
				{"A keeper", own(r.Keepers[0])},
				{"Link", r.Link},
			}})
		})
	}
	return cmd
}
