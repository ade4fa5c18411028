package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
)

// curateFlags are those of the commands that have the running origin sign a decision.
type curateFlags struct {
	pickFlags
	data string
}

func (f *curateFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.data, "data", "", "the running origin's data `DIR`")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON, one object a line")
	cmd.MarkFlagRequired("data")
}

func (f *curateFlags) curate(cmd *cobra.Command, c archive.Curation, items []string) (err error) {
	if c.Filters, err = f.filters(items); err != nil {
		return err
	}
	c.At, c.Within = f.at, f.within
	emit := func(e station.AddEvent) {
		switch e.Event {
		case "published":
			f.print(cmd, e, "%s", e.Link)
			if !f.json {
				cmd.PrintErrf("Published %s, %s. Cite the link above, and:\n%s\nAny peer serves it for mirroring at /archive/edition/%s/\n",
					count(int(*e.Files), "file"), byteSize(*e.Bytes), printable(e.Citation), e.SHA256)
			}
		case "closed":
			f.print(cmd, e, "The archive is closed, and at least three hosts know it. The origin can be switched off.")
			f.noteCaveats(cmd, e)
		case "waiting":
			f.print(cmd, e, "waiting: %s", e.Error)
		default:
			f.print(cmd, e, "%s %s  (%s)", e.Event, e.Item, e.SHA256[:8])
		}
	}
	return onceOriginIsOpen(cmd.Context(), f.data, func() error { return archive.CurateAtOrigin(cmd.Context(), f.data, c, emit) })
}

const withdrawnNotice = "Nothing is deleted. The keepers still store the bytes, a receipt that lists a file still fetches it, " +
	"and copies that others have made stay theirs. --undo lists it again."

func newArchiveWithdraw() *cobra.Command {
	var flags curateFlags
	var undo bool
	cmd := &cobra.Command{
		Use:   "withdraw --data DIR [--undo] ITEM...",
		Short: "Take files off the lists, pages and mirrors; nothing is deleted",
		Long: `Take files off the lists, pages and mirrors, with a signed record.

A name withdraws all its present versions, a folder all its files, and a SHA-256
one version of one name. If several names have those bytes, choose with --name.
Chunks, and files that are in an edition, cannot be withdrawn.

` + withdrawnNotice,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, items []string) error {
			err := flags.curate(cmd, archive.Curation{Withdraw: !undo, Restore: undo}, items)
			switch {
			case err != nil || undo:
			case flags.json:
				writeJSON(cmd.OutOrStdout(), map[string]string{"event": "done", "note": withdrawnNotice})
			default:
				fmt.Fprintln(cmd.OutOrStdout(), withdrawnNotice)
			}
			return err
		},
	}
	flags.add(cmd)
	flags.addName(cmd)
	cmd.Flags().BoolVar(&undo, "undo", false, "list withdrawn files again")
	return cmd
}

func newArchivePublish() *cobra.Command {
	var flags curateFlags
	var about edition.About
	cmd := &cobra.Command{
		Use:   "publish --data DIR --title TEXT --author NAME --licence NAME [ITEM...]",
		Short: "Sign a fixed, citable edition of the files, and print its link",
		Long: `Sign a fixed, citable edition of the files, and print its link.

It has the newest version of each file that the items and filters pick, or of all
files. An edition cannot be changed, and its files can no longer be withdrawn.`,
		RunE: func(cmd *cobra.Command, items []string) error {
			if err := about.Check(); err != nil {
				return fmt.Errorf("%w: give --title, --author and --licence", err)
			}
			return flags.curate(cmd, archive.Curation{Publish: &about, NeedsChunks: flags.stream}, items)
		},
	}
	flags.add(cmd)
	flags.addFilters(cmd)
	cmd.Flags().StringVar(&about.Title, "title", "", "the edition's title, as `TEXT`")
	cmd.Flags().StringArrayVar(&about.Authors, "author", nil, "an author's `NAME`; repeat it for each")
	cmd.Flags().StringVar(&about.Licence, "licence", "", "the licence's `NAME`, such as CC-BY-4.0")
	cmd.Flags().StringVar(&about.Licence, "license", "", "")
	cmd.Flags().MarkHidden("license")
	cmd.MarkFlagsMutuallyExclusive("licence", "license")
	return cmd
}

func newArchiveClose() *cobra.Command {
	var flags curateFlags
	var lastOrigin, giveUp bool
	cmd := &cobra.Command{
		Use:   "close --data DIR",
		Short: "Declare the archive complete, permanently, so that mirrors can sync with the origin off",
		Long: `Declare the archive complete, permanently, so that mirrors can sync with the origin off.

Until then only a running origin can confirm that a list has everything. Afterwards
nothing can be added, withdrawn, marked or published, and no further show is archived.
It cannot be undone, so run it last, before you switch the origin off for good.
All but two of the keepers' hosts must answer, so that no other origin can miss it.
Each sender, each station that was adding and the other origin must have said that it is done.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.curate(cmd, archive.Curation{Close: true, LastOrigin: lastOrigin, GiveUp: giveUp}, nil)
		},
	}
	flags.add(cmd)
	cmd.Flags().BoolVar(&giveUp, "give-up", false, "close without what senders, stations and the other origin still hold, which is then never archived")
	cmd.Flags().BoolVar(&lastOrigin, "last-origin", false, "need only three hosts, because no backup origin and no older copy of DIR will ever run")
	return cmd
}

func newArchiveMark() *cobra.Command {
	var flags curateFlags
	cmd := &cobra.Command{
		Use:     "mark --data DIR NAME TIME",
		Short:   "Name a moment for --at, or correct its time",
		Example: "  umbra archive mark --data eclipse 'Second contact' 2027-08-02T10:05:07.250",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			span, err := catalogue.ParseFilter("", "", args[1], "")
			if err == nil && strings.TrimSpace(args[1]) == "" {
				err = errors.New("give the moment's time")
			}
			moment := catalogue.Moment{Name: args[0], Time: time.Unix(0, span.From).UTC()}
			if err == nil {
				err = flags.curate(cmd, archive.Curation{Mark: &moment}, nil)
			}
			if err == nil {
				flags.print(cmd, moment, "%s is at %s", moment.Name, moment.Time.Format(listedTime))
			}
			return err
		},
	}
	flags.add(cmd)
	return cmd
}
