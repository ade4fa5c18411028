package main

import (
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
)

func newArchiveRevoke() *cobra.Command {
	var data, telescope string
	cmd := &cobra.Command{
		Use:   "revoke --data DIR --telescope NAME",
		Short: "Stop every station from adding under a telescope's name, permanently",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			telescope = strings.TrimSpace(telescope)
			if err := archive.RevokeAtOrigin(cmd.Context(), data, telescope); err != nil {
				return err
			}
			cmd.Printf("No station can add under %q any more. Its files stay in the archive.\n", telescope)
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the running origin's data `DIR`")
	cmd.Flags().StringVar(&telescope, "telescope", "", "the `NAME` that was given to 'umbra archive authorise'")
	cmd.MarkFlagRequired("data")
	cmd.MarkFlagRequired("telescope")
	return cmd
}
