package main

import (
	"bufio"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
)

// listedTime is RFC 3339 to the millisecond.
const listedTime = "2006-01-02T15:04:05.000Z07:00"

func newArchiveLs() *cobra.Command {
	flags := pickFlags{listsOnly: true}
	cmd := &cobra.Command{
		Use:   "ls SOURCE [ITEM...]",
		Short: "List what is archived, by telescope, name and time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.run(cmd, args, func(p *picked) error {
				if len(p.items) == 0 && p.failed == 0 {
					fmt.Fprintln(cmd.ErrOrStderr(), "No item matches.")
				}
				out := bufio.NewWriter(cmd.OutOrStdout())
				cmd.SetOut(out)
				for _, it := range p.items {
					l := p.row(it)
					flags.print(cmd, l, "%s %9s  %s", l.Time.Format(listedTime), byteSize(l.Size), label(it))
				}
				return out.Flush()
			})
		},
	}
	flags.add(cmd)
	return cmd
}

// itemRow is an item in JSON, with the time up to which its list is complete.
type itemRow struct {
	catalogue.Listing
	AsOf *time.Time `json:"as_of,omitempty"`
}

func (p *picked) row(it catalogue.Item) itemRow { return itemRow{it.Listing(), p.asOf(it)} }
