package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
)

func newArchiveLs() *cobra.Command {
	var flags pickFlags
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
					flags.print(cmd, l, "%s %9s  %s", l.Time.Format(time.RFC3339), byteSize(l.Size), l.Item)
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

func (p *picked) row(it catalogue.Item) itemRow { return itemRow{it.Listing(), p.coverage.AsOf()} }

// fromReceipt reports whether the items are a receipt's, which says nothing of the rest of the archive.
func (p *picked) fromReceipt() bool {
	_, ok := p.list.(*client.Receipt)
	return ok
}

func (p *picked) noSuchItem() error {
	if p.fromReceipt() {
		return errors.New("the receipt has no such item")
	}
	return p.coverage.NoSuch("item")
}

// printCoverage says on standard error what the list of items is complete for.
func (p *picked) printCoverage(named, mayBeShort bool) {
	if p.fromReceipt() {
		return
	}
	report := p.coverage.Report(mayBeShort)
	switch {
	case !named || len(p.items) == 0:
	case report.AsOf == nil || mayBeShort:
		report.Text += " A file asked for by name may have a newer version."
	default:
		report.Text += " A file asked for by name is the newest version as of then."
	}
	if !p.flags.json {
		p.cmd.PrintErrln(report.Text)
		return
	}
	json.NewEncoder(p.cmd.ErrOrStderr()).Encode(struct {
		Event string `json:"event"`
		catalogue.CoverageReport
	}{"coverage", report})
}

func newArchiveStatus() *cobra.Command {
	var flags pickFlags
	cmd := &cobra.Command{
		Use:   "status SOURCE [ITEM...]",
		Short: "Count each item's copies, by asking its holders now",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.run(cmd, args, func(p *picked) error { return p.printCopies(false) })
		},
	}
	flags.add(cmd)
	return cmd
}

// printCopies asks the holders. With deep they read their copies, and an item
// on too few hosts is a failure.
func (p *picked) printCopies(deep bool) error {
	census, err := p.Fetcher.Count(p.cmd.Context(), p.items, deep)
	if err != nil {
		return err
	}
	summary := struct {
		Event       string `json:"event"`
		Items       int    `json:"items"`
		Bytes       int64  `json:"bytes"`
		LeastCopies int    `json:"least_copies"`
		AtRisk      int    `json:"at_risk"`     // on one or two hosts
		Unavailable int    `json:"unavailable"` // on none that answers
	}{Event: "summary", Items: len(p.items)}
	for i, it := range p.items {
		copies, holders := census.Copies(it)
		if summary.Bytes += it.Size; i == 0 || copies < summary.LeastCopies {
			summary.LeastCopies = copies
		}
		if copies == 0 {
			summary.Unavailable++
		} else if copies < placement.Quorum {
			summary.AtRisk++
		}
		p.flags.print(p.cmd, struct {
			itemRow
			Copies  int              `json:"copies"`
			Holders []archive.Holder `json:"holders"`
		}{p.row(it), copies, archive.Holders(holders)}, "%8s  %s", count(copies, "host"), it.Path())
		if deep && copies < placement.Quorum {
			p.fail(it.Path(), fmt.Errorf("sound on only %s", count(copies, "host")))
		}
	}
	p.flags.print(p.cmd, summary, "%s, %s: %d on fewer than %d hosts, %d on none that answers",
		count(summary.Items, "item"), byteSize(summary.Bytes), summary.AtRisk+summary.Unavailable, placement.Quorum, summary.Unavailable)
	return nil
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
			if err == nil {
				flags.print(cmd, map[string]string{"link": link.String()}, "%s", link)
			}
			return err
		},
	}
	flags.add(cmd)
	return cmd
}
