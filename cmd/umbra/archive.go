package main

import (
	"crypto/ed25519"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/edition"
	"umbra/internal/net/invite"
)

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Add raw frames to the archive; list, fetch, check and export it",
		Long: `Add raw frames to the archive; list, fetch, check and export it.

SOURCE is a link, a receipt from 'umbra archive add', or an edition's link or file.
ITEM is a name as 'ls' shows it, a folder, or a SHA-256. The commands that take a
SOURCE work with the origin off.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newArchiveAuthorise(), newArchiveRevoke(), newArchiveVouch(), newArchiveAdd(), newArchiveLs(), newArchiveGet(),
		newArchiveStatus(), newArchiveVerify(), newArchiveExport(), newArchiveLink(), newArchiveWithdraw(), newArchivePublish(), newArchiveMark(), newArchiveClose())
	takeSingleValues(cmd.Commands())
	return cmd
}

// archiveFlags are those of every command that asks the keepers.
type archiveFlags struct {
	listen string
	json   bool
}

func (f *archiveFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.listen, "listen", "", "send from this UDP `ADDR`")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON, one object a line")
}

// print writes event for a program, or the text, if any, for a person.
func (f *archiveFlags) print(cmd *cobra.Command, event any, format string, args ...any) {
	if f.json {
		writeJSON(cmd.OutOrStdout(), event)
	} else if format != "" {
		fmt.Fprintln(cmd.OutOrStdout(), printable(fmt.Sprintf(format, args...)))
	}
}

// printable escapes control characters, so that a station's file names cannot send commands to the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		quoted := strconv.Quote(text)
		return quoted[1 : len(quoted)-1]
	}
	return text
}

// dial makes a client that says on standard error when it has to wait its turn.
func (f *archiveFlags) dial(cmd *cobra.Command, link invite.Link, key ed25519.PrivateKey) (*archive.Client, error) {
	client, err := archive.Dial(cmd.Context(), link, key, f.listen)
	if err != nil {
		return nil, err
	}
	stop, closeClient := f.reportBusy(cmd.Context(), cmd.ErrOrStderr(), client.Endpoint.BusyAnswers), client.Close
	client.Close = func() {
		stop()
		closeClient()
	}
	return client, nil
}

func newArchiveLink() *cobra.Command {
	var flags archiveFlags
	cmd := &cobra.Command{
		Use:   "link SOURCE",
		Short: "Print a fresh link, which works with the origin gone",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := flags.open(cmd, args[0])
			if err != nil {
				return err
			}
			defer s.Close()
			link, err := s.Link(cmd.Context())
			if err == nil {
				err = link.CheckKeepers()
			}
			if s.edition == nil {
			}
			text := link.String()
			if s.edition != nil {
				text = edition.LinkTo(link, s.edition.ID)
			}
			if err == nil {
				flags.print(cmd, map[string]string{"link": text}, "%s", text)
			}
			return err
		},
	}
	flags.add(cmd)
	return cmd
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return strconv.Itoa(n) + " " + noun
}
