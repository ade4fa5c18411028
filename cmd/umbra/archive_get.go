package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
	"umbra/internal/base/wait"
)

func newArchiveGet() *cobra.Command {
	flags := pickFlags{needsNewest: true}
	var out, receiptFile string
	var replace bool
	cmd := &cobra.Command{
		Use:   "get SOURCE [ITEM...] --out DIR",
		Short: "Fetch and verify items from their holders; run it again to resume",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			flags.keepSigned = receiptFile != ""
			return flags.run(cmd, args, func(p *picked) error {
				if len(p.items) == 0 && p.failed == 0 {
					return errors.New("no item matches")
				}
				if receiptFile != "" {
					if err := p.saveReceipt(receiptFile); err != nil {
						return err
					}
				}
				return p.download(out, replace)
			})
		},
	}
	flags.add(cmd)
	flags.addAcceptDoubt(cmd)
	cmd.Flags().StringVar(&out, "out", "", "the `DIR` to write below")
	cmd.Flags().StringVar(&receiptFile, "receipt", "", "also write a receipt `FILE`, for 'verify --dir'")
	cmd.Flags().BoolVar(&replace, "replace", false, "overwrite files that differ from the archive's, if its list is current")
	cmd.MarkFlagRequired("out")
	return cmd
}

// saveEdition never leaves a part of the file under its name: the next run would take that for another
// edition, and the file that is there may be this command's SOURCE.
func saveEdition(root *os.Root, content []byte, replace bool) error {
	if old, err := root.ReadFile(edition.FileName); err == nil && bytes.Equal(old, content) {
		return nil
	} else if err == nil && !replace {
		return fmt.Errorf("%s holds another edition: choose another folder, or use --replace", root.Name())
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return client.WriteWhole(root, edition.FileName, partialEdition, content)
}

const partialEdition = ".umbra-edition.part"

func (p *picked) download(dir string, replace bool) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if p.edition != nil {
		if err := saveEdition(root, p.edition.File, replace); err != nil {
			return err
		}
	}
	if !p.fromLink() {
		client.DateAsListed(p.cmd.Context(), p.Remote, p.items)
	}
	total := p.totalBytes()
	download := &client.Download{Fetcher: p.Fetcher, Root: root, Replace: replace, Current: p.coverage.Current, Withdrawn: p.withdrawn, Timeout: client.DownloadTimeout, Done: func(it catalogue.Item, name string, err error) {
		if p.cmd.Context().Err() == nil {
			p.report("fetched", it, filepath.Join(dir, name), err)
		}
	}}
	if p.edition == nil { // a list that was current at the start may be days old by then
		download.CheckReplace = p.ReplaceCheck(p.cmd.Context())
	}
	bar := startBar(p.cmd, !p.flags.json, "fetching")
	defer bar.stop()
	var meter sync.WaitGroup
	defer meter.Wait()
	ctx, cancel := context.WithCancel(p.cmd.Context())
	defer cancel()
	meter.Go(func() {
		for wait.For(ctx, 200*time.Millisecond) {
			bar.set(download.Bytes.Load(), total)
		}
	})
	download.Run(ctx, p.items)
	for it, name := range client.CopiesIn(root, p.withdrawn) {
		l, path := it.Listing(), filepath.Join(dir, name)
		p.flags.print(p.cmd, itemEvent{Event: "withdrawn", Item: l.Item, SHA256: l.SHA256, Size: &l.Size, Path: path},
			"withdrawn %s: the operator has taken it off the lists, and its bytes are still in %s", l.Item, path)
	}
	return nil
}

func (p *picked) saveReceipt(path string) error {
	link, err := p.Link(p.cmd.Context())
	if err != nil {
		return err
	}
	before, writer, err := station.OpenReceipt(path, p.Endpoint.Broadcast)
	if err != nil {
		return err
	}
	type file struct {
		entry catalogue.Position
		name  string
		hash  [sha256.Size]byte
	}
	listed, fetching := map[file]bool{}, map[string]bool{}
	for _, it := range p.items {
		fetching[it.Path()] = true
	}
	before.Search(p.cmd.Context(), catalogue.Filter{}, func(signed catalogue.Signed, items []catalogue.Item) {
		for _, it := range items {
			listed[file{signed.Position(), it.Name, it.Hash}] = true
			if err == nil && fetching[it.Path()] && p.records.Withdrawn(it) && !before.WasWithdrawn(it) {
				err = writer.AddWithdrawn(link, signed, it)
			}
		}
	})
	// An entry may have files that were not asked for, which the receipt must not claim.
	var entries []*catalogue.Entry
	chosen := map[*catalogue.Entry][]catalogue.Item{}
	for _, it := range p.items {
		if !listed[file{p.signed[it.Entry].Position(), it.Name, it.Hash}] {
			if chosen[it.Entry] = append(chosen[it.Entry], it); len(chosen[it.Entry]) == 1 {
				entries = append(entries, it.Entry)
			}
		}
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = writer.AddOnly(link, p.signed[entries[i]], chosen[entries[i]])
	}
	return errors.Join(err, writer.Close())
}
