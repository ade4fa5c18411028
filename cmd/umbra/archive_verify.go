package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
)

// verifiedAtOnce items are read side by side.
const verifiedAtOnce = 8

func newArchiveVerify() *cobra.Command {
	flags := pickFlags{needsNewest: true}
	var dir, data string
	cmd := &cobra.Command{
		Use:   "verify (SOURCE [ITEM...] [--dir DIR] | --data DIR)",
		Short: "Check the archive's copies, your own files, or a keeper's disk",
		Long: `Check the archive's copies, your own files, or a keeper's disk.

  verify SOURCE              fetches each item, and has every holder read its copy
  verify SOURCE --dir DIR    checks the files in DIR; with a receipt or an edition, offline
  verify --data DIR          reads a keeper's folder, offline, and changes nothing`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if (data == "") == (len(args) == 0) {
				return errors.New("give either a link or receipt, or --data DIR")
			}
			if data != "" {
				return verifyKeeper(cmd, &flags.archiveFlags, data)
			}
			if dir == "" {
				return flags.run(cmd, args, (*picked).verifyArchive)
			}
			verify := func(p *picked) error { return p.verifyFiles(dir, args[1:]) }
			s, err := readSource(args[0])
			if err != nil {
				return err
			}
			flags.listsOnly = true
			if s.readEditionIn(dir); s.list != nil {
				return flags.pick(cmd, s, args[1:], verify)
			}
			return flags.run(cmd, args, verify)
		},
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&dir, "dir", "", "the `DIR` that 'get' wrote to, or that holds what was added")
	cmd.Flags().StringVar(&data, "data", "", "a keeper's data `DIR`")
	cmd.MarkFlagsMutuallyExclusive("dir", "data")
	return cmd
}

func (p *picked) verifyEach(check func(context.Context, catalogue.Item) error) error {
	if len(p.items) == 0 && p.failed == 0 {
		return errors.New("no item matches, so nothing was checked")
	}
	return client.InOrder(p.cmd.Context(), p.items, verifiedAtOnce, check, func(it catalogue.Item, err error) error {
		if errors.Is(err, client.ErrSuperseded) {
			p.report("superseded", it, "", nil)
		} else {
			p.report("verified", it, "", err)
		}
		return nil
	})
}

func (p *picked) verifyArchive() error {
	leads, _ := p.Fetcher.Locations(p.cmd.Context(), p.items)
	if err := p.verifyEach(func(ctx context.Context, it catalogue.Item) error { return p.Fetcher.Copy(ctx, io.Discard, it, leads) }); err != nil {
		return err
	}
	return p.printCopies(true)
}

func (p *picked) verifyFiles(dir string, wanted []string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if content, err := os.ReadFile(filepath.Join(dir, edition.FileName)); p.edition != nil && !errors.Is(err, os.ErrNotExist) {
		if err == nil {
			_, err = edition.Open(content)
		}
		if err != nil {
			p.fail(edition.FileName, fmt.Errorf("%w. 'get --replace' writes it again", err))
		}
	}
	folder := client.NewFolder(root, p.items)
	byHash := func(want string) bool {
		sum, err := hex.DecodeString(want)
		return err == nil && len(sum) == sha256.Size
	}
	folder.Current = p.edition != nil || !p.fromReceipt() && !slices.ContainsFunc(wanted, byHash)
	if receipt, ok := p.list.(*station.Receipt); ok {
		folder.WasWithdrawn = receipt.WasWithdrawn
	}
	return p.verifyEach(func(_ context.Context, it catalogue.Item) error { return folder.Verify(it) })
}

func verifyKeeper(cmd *cobra.Command, flags *archiveFlags, data string) error {
	if err := refuseOtherFlags(cmd, "data", "json"); err != nil {
		return err
	}
	if _, err := daemon.ArchiveMountPoint(data); err != nil {
		return err
	}
	damaged := 0
	shelves, err := archive.CheckShelves(cmd.Context(), data, func(id string, err error) {
		damaged++
		flags.print(cmd, map[string]any{"event": "failed", "shelf": id, "error": err.Error()}, "shelf %s: %v", id, err)
	})
	if err != nil {
		return err
	}
	files := 0
	report := func(file string, err error) {
		files++
		flags.print(cmd, map[string]any{"event": "failed", "file": file, "error": err.Error()}, "%s: %v", file, err)
	}
	archive.CheckLists(data, report)
	datadir.CheckRecords(data, report)
	flags.print(cmd, map[string]any{"event": "summary", "shelves": shelves, "damaged": damaged, "damaged_files": files}, "shelves: %d, damaged: %d", shelves, damaged)
	switch {
	case damaged > 0:
		return errors.New("some shelves are damaged: a running keeper mends them from other holders")
	case files > 0:
		return errors.New("the shelves that are here are intact, but other files are damaged or gone: restart the keeper, which mends what it can")
	}
	return nil
}
