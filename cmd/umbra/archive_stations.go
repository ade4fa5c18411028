package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/net/invite"
)

func newArchiveAuthorise() *cobra.Command {
	var data, telescope, out string
	cmd := &cobra.Command{
		Use:     "authorise LINK --data DIR --telescope NAME --out FILE",
		Aliases: []string{"authorize"},
		Short:   "Make the file that lets one telescope's station add frames",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			link, err := invite.Parse(args[0])
			if err != nil {
				return err
			}
			key, err := datadir.ReadKey(data, datadir.OriginKey)
			if err != nil {
				return err
			}
			content, err := archive.Authorise(data, key.Private(), link, strings.TrimSpace(telescope))
			if errors.Is(err, archive.ErrUnrecorded) {
				cmd.PrintErrf("Warning: %v. That matters only while an origin that lost its folder cannot reach its earlier keepers.\n", err)
			} else if err != nil {
				return err
			}
			file, err := os.OpenFile(out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = file.Write(content)
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
			cmd.PrintErrf("Give %s to the station, privately: whoever has it can add that telescope's files.\n", out)
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the origin's data `DIR`")
	cmd.Flags().StringVar(&telescope, "telescope", "", "the `NAME` that its files will stand under")
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	for _, name := range []string{"data", "telescope", "out"} {
		cmd.MarkFlagRequired(name)
	}
	return cmd
}

func newArchiveRevoke() *cobra.Command {
	var data, telescope string
	cmd := &cobra.Command{
		Use:   "revoke --data DIR --telescope NAME",
		Short: "Stop every station from adding under a telescope's name, permanently",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			telescope = strings.TrimSpace(telescope)
			if err := onceOriginIsOpen(cmd.Context(), data, func() error { return archive.RevokeAtOrigin(cmd.Context(), data, telescope) }); err != nil {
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

func newArchiveVouch() *cobra.Command {
	var data string
	var notClosed, delivered bool
	cmd := &cobra.Command{
		Use:   "vouch --data DIR",
		Short: "Tell an origin that it has missed nothing, so that it stops waiting",
		Long: `Tell an origin that it has missed nothing, so that it stops waiting.

An origin that may be on an old disk, or cannot reach the other origin, waits for its
earlier keepers. Vouch only if nothing was archived, withdrawn or revoked without it.
Otherwise a revoked station can add again, and mirrors can delete files.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			vouch, said := archive.VouchAtOrigin, "The origin takes its list of the archive as whole, and accepts the stations that it does not know as revoked."
			if notClosed {
				vouch, said = archive.VouchNotClosedAtOrigin, "The origin takes the archive as open, and archives the show. Until it restarts, files can be added here, and with new station files."
			} else if delivered {
				vouch, said = archive.VouchDeliveredAtOrigin, "The origin takes it that it has forgotten no sender or station. It still waits for those that it knows to hold something."
			}
			if err := onceOriginIsOpen(cmd.Context(), data, func() error { return vouch(cmd.Context(), data) }); err != nil {
				return err
			}
			cmd.Println(said)
			return nil
		},
	}
	cmd.Flags().BoolVar(&notClosed, "not-closed", false, "say only that the archive was never closed, so that new stations can add while lists and earlier stations still wait")
	cmd.Flags().BoolVar(&delivered, "delivered", false, "say only that every sender and station has been run again since an origin's disk was lost or restored, so that the archive can be closed")
	cmd.MarkFlagsMutuallyExclusive("not-closed", "delivered")
	cmd.Flags().StringVar(&data, "data", "", "the running origin's data `DIR`")
	cmd.MarkFlagRequired("data")
	return cmd
}
