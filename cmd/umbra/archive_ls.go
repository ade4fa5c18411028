package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// listedTime is RFC 3339 to the millisecond.
const listedTime = "2006-01-02T15:04:05.000Z07:00"

func newArchiveLs() *cobra.Command {
	flags := pickFlags{listsOnly: true, pagesAfter: heldItems}
	cmd := &cobra.Command{
		Use:   "ls SOURCE [ITEM...]",
		Short: "List what is archived, by telescope, name and time",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.run(cmd, args, (*picked).printList)
		},
	}
	flags.add(cmd)
	flags.addAcceptDoubt(cmd)
	return cmd
}

// heldItems is the longest list that ls holds in memory. It takes a longer one in pages.
const heldItems = 20_000

func (p *picked) printList() error {
	out, none := bufio.NewWriter(p.cmd.OutOrStdout()), p.failed == 0
	p.cmd.SetOut(out)
	for it, err := range p.all {
		if err != nil {
			return errors.Join(out.Flush(), fmt.Errorf("the list is cut short: %w", err))
		}
		l := p.row(it)
		p.flags.print(p.cmd, l, "%s %9s  %s", l.Time.Format(listedTime), byteSize(l.Size), label(it))
		none = false
	}
	if none && !p.flags.stream {
		fmt.Fprintln(p.cmd.ErrOrStderr(), "No item matches. To list the chunks of the show too, add --stream.")
	} else if none {
		fmt.Fprintln(p.cmd.ErrOrStderr(), "No item matches.")
	}
	return out.Flush()
}

// errLongList ends a search that has found over pagesAfter items.
var errLongList = errors.New("the list is long")

// selectItems is client.Select. For a long list of files it sets pages, and gives no items.
func (p *picked) selectItems(filter catalogue.Filter, keep func(catalogue.Signed, *catalogue.Entry), mayPage bool) (client.Selection, error) {
	ctx, cancel := context.WithCancelCause(p.cmd.Context())
	defer cancel(nil)
	onlyFiles := filter.NoStream || len(filter.Wanted) == 1 && !strings.HasPrefix(filter.Wanted[0], catalogue.Stream) && !p.flags.stream
	if found := 0; mayPage && p.flags.pagesAfter > 0 && onlyFiles && p.fromLink() {
		keep = func(_ catalogue.Signed, e *catalogue.Entry) {
			if found += len(e.Files); found > p.flags.pagesAfter {
				cancel(errLongList)
			}
		}
	}
	selection, err := client.Select(ctx, p.list, filter, keep)
	if context.Cause(ctx) != errLongList {
		return selection, err
	}
	view, err := p.View(p.cmd.Context())
	if err != nil {
		return client.Selection{}, err
	}
	if first, _, err := view.Page(p.cmd.Context(), catalogue.Query{Filter: filter, Limit: 1}); err != nil {
		return client.Selection{}, err
	} else if len(first) == 0 {
		return client.Select(p.cmd.Context(), p.list, filter, nil) // only a search tells that they were all withdrawn
	}
	if p.pages = view.All(p.cmd.Context(), catalogue.Query{Filter: filter}); view.MayBeShort {
		err = client.ErrMayBeShort
	}
	return client.Selection{Coverage: view.Coverage}, err
}

// all yields the items, from memory or from pages.
func (p *picked) all(yield func(catalogue.Item, error) bool) {
	if p.pages != nil {
		p.pages(yield)
		return
	}
	for _, it := range p.items {
		if !yield(it, nil) {
			return
		}
	}
}

// itemRow is an item in JSON, with the time up to which its list is complete.
type itemRow struct {
	catalogue.Listing
	AsOf *time.Time `json:"as_of,omitempty"`
}

func (p *picked) row(it catalogue.Item) itemRow { return itemRow{it.Listing(), p.asOf(it)} }
