package main

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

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
	var err error
	census := client.CopyCount{}
	best := p.Fetcher.BestOfRepeats(p.cmd.Context(), p.items, archive.Quorum, func(items []catalogue.Item) (hosts []int) {
		counted, failure := p.Fetcher.Count(p.cmd.Context(), items, deep)
		maps.Copy(census, counted.Without(p.Network.OnlyInside))
		for _, it := range items {
			copies, _ := census.Copies(it)
			hosts = append(hosts, copies)
		}
		err = cmp.Or(err, failure)
		return hosts
	})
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
		Unproven    int    `json:"unproven"`    // on three hosts, of which fewer are known to let strangers in
	}{Event: "summary", Items: len(p.items), Bytes: p.totalBytes()}
	for i, it := range p.items {
		copies, holders := census.Copies(best[i])
		if i == 0 || copies < summary.LeastCopies {
			summary.LeastCopies = copies
		}
		if copies == 0 {
			summary.Unavailable++
		} else if copies < archive.Quorum {
			summary.AtRisk++
		} else if !census.Proven(best[i]) {
			summary.Unproven++
		}
		p.flags.print(p.cmd, struct {
			itemRow
			Copies  int              `json:"copies"`
			Holders []archive.Holder `json:"holders"`
		}{p.row(it), copies, archive.Holders(holders)}, "%8s  %s", count(copies, "host"), label(it))
		if deep && copies < archive.Quorum {
			p.fail(it.Path(), fmt.Errorf("sound on only %s", count(copies, "host")))
		}
	}
	p.flags.print(p.cmd, summary, "%s, %s: %d on fewer than %d hosts, %d on none that answers",
		count(summary.Items, "item"), byteSize(summary.Bytes), summary.AtRisk+summary.Unavailable, archive.Quorum, summary.Unavailable)
	if summary.Unproven > 0 && !p.flags.json {
		fmt.Fprintf(p.cmd.OutOrStdout(), "For %s, fewer than %d of the hosts have been reached by a stranger yet. Whether the others can serve with no other peer up is unknown.\n",
			count(summary.Unproven, "item"), archive.Quorum)
	}
	return nil
}
