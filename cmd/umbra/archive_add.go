package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

func newArchiveAdd() *cobra.Command {
	var flags archiveFlags
	var job station.AddJob
	var keyFile, data string
	var dryRun, noYield bool
	cmd := &cobra.Command{
		Use:   "add (--station FILE | --data DIR --telescope NAME) PATH...",
		Short: "Add files and folders; run it again to resume",
		Args:  cobra.MinimumNArgs(1),
	}
	maxUpload := addParsedFlag(cmd, "max-upload", "none", parseAddLimit, "never send faster than `RATE`, such as 5Mbps")
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		job.Paths, job.Telescope, job.MaxUpload = paths, strings.TrimSpace(job.Telescope), *maxUpload.value
		var credentials station.Credentials
		if data != "" && (flags.listen != "" || noYield) {
			return errors.New("--listen and --no-yield have no effect with --data, since the origin does the sending: leave them out")
		}
		if data != "" {
			job.Private, job.Receipt = []string{data}, cmp.Or(job.Receipt, filepath.Join(data, job.Telescope+".receipt"))
		} else if credentials, err = station.ReadCredentials(keyFile); err == nil {
			job.Telescope, job.Private, job.Receipt = credentials.Telescope, []string{keyFile}, cmp.Or(job.Receipt, keyFile+".receipt")
		} else {
			return err
		}
		bar := startBar(cmd, !flags.json && !dryRun, "sending")
		defer bar.stop()
		emit := func(e station.AddEvent) { printAddEvent(cmd, &flags, bar, e) }
		if dryRun && job.Watch {
			flags.note(cmd, "With --dry-run, --watch shows only the files that are there now.")
		}
		if dryRun {
			var broadcast identity.Key // a folder with no key yet has no receipt either
			if data == "" {
				broadcast = identity.Key(credentials.Link.Key)
			} else if key, err := datadir.ReadKey(data, datadir.OriginKey); err == nil {
				broadcast = identity.Key(key.Public())
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return station.Plan(cmd.Context(), job, broadcast, emit)
		}
		if data != "" {
			job.Private = nil // the origin knows its own folder
			return onceOriginIsOpen(cmd.Context(), data, func() error { return archive.AddAtOrigin(cmd.Context(), data, job, emit) })
		}
		caller, err := flags.dial(cmd, credentials.Link, credentials.Key)
		if err != nil {
			return err
		}
		defer caller.Close()
		if job.Yield = !noYield; job.MaxUpload != 0 {
			caller.Limit(job.MaxUpload)
		}
		return station.Add(cmd.Context(), job, credentials.Link, credentials.Depositor(caller.Remote), emit)
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&keyFile, "station", "", "the `FILE` from 'umbra archive authorise'")
	cmd.Flags().StringVar(&data, "data", "", "on the origin's computer instead: the running origin's data `DIR`")
	cmd.Flags().StringVar(&job.Telescope, "telescope", "", "with --data: the `NAME` that the files will stand under")
	cmd.Flags().StringVar(&job.Receipt, "receipt", "", "the receipt's `FILE` (default: the station's file with .receipt added)")
	cmd.Flags().BoolVar(&job.Watch, "watch", false, "go on adding new files, each once it is closed and has been quiet for 5 s")
	cmd.Flags().StringArrayVar(&job.Exclude, "exclude", nil, "leave out the files and folders that match this `GLOB`, such as '*.txt'; repeat it for more")
	cmd.Flags().BoolVar(&job.IncludeHidden, "include-hidden", false, "also add names that start with a dot, and the systems' own files such as Thumbs.db")
	cmd.Flags().BoolVar(&job.IncludeUnsearched, "include-unsearched", false, "also add packed files that cannot be searched for secrets, which fail otherwise")
	cmd.Flags().BoolVar(&job.Revert, "revert", false, "make a file the newest version again though a correction has replaced it; such a file fails otherwise")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be added")
	// Without yielding, an upload takes an even share beside another bulk upload, and spoils a live feed (journal/station-yield.md).
	cmd.Flags().BoolVar(&noYield, "no-yield", false, "do not slow down for other traffic on the line; only for a line with no live feed")
	cmd.MarkFlagsOneRequired("station", "data")
	cmd.MarkFlagsMutuallyExclusive("station", "data")
	cmd.MarkFlagsRequiredTogether("data", "telescope")
	return cmd
}

// leastAddLimit keeps a piece within the keepers' timeouts.
const leastAddLimit = 100 * unit.Kbps

// parseAddLimit gives zero for "none".
func parseAddLimit(text string) (unit.Rate, error) {
	if strings.EqualFold(strings.TrimSpace(text), "none") {
		return 0, nil
	}
	rate, err := quantity.Rate(text)
	if err == nil && rate < leastAddLimit {
		err = errors.New(`give at least 100kbps, or "none" for no limit`)
	}
	return rate, err
}

func printAddEvent(cmd *cobra.Command, flags *archiveFlags, bar progressBar, e station.AddEvent) {
	text := ""
	switch e.Event {
	case "progress":
		bar.set(*e.Sent, *e.Total)
	case "archived":
		text = "archived " + e.Item
	case "waiting":
		text = "waiting: " + e.Error
	case "skipped", "failed":
		text = fmt.Sprintf("%s %s: %s", e.Event, e.Item, e.Error)
	case "planned":
		text = fmt.Sprintf("would add %s %9s  %s", e.Time.Format(listedTime), byteSize(*e.Size), e.Item)
		if e.Error != "" {
			text += ", but " + e.Error
		}
	case "unchanged":
		text = "in the receipt already: " + e.Item
	case "plan":
		text = fmt.Sprintf("%s would be added, %s. Nothing was sent.", count(int(*e.Files), "file"), byteSize(*e.Bytes))
	case "done":
		text = fmt.Sprintf("%s archived, %s%s. The receipt is %s", count(int(*e.Files), "file"), byteSize(*e.Bytes), savingText(e), e.Receipt)
	}
	if e.Warning != "" {
		text += " (" + e.Warning + ")"
	}
	if flags.json || text != "" {
		flags.print(cmd, e, "%s", text)
	}
	flags.noteCaveats(cmd, e)
}

// savingText is empty unless packing has saved a hundredth.
func savingText(e station.AddEvent) string {
	if e.Stored == nil || (*e.Bytes-*e.Stored)*100 < max(*e.Bytes, 1) {
		return ""
	}
	return fmt.Sprintf(", stored in %s (%d%% saved)", byteSize(*e.Stored), (*e.Bytes-*e.Stored)*100 / *e.Bytes)
}

// noteCaveats says what is not known of the hosts that an event rests on. In JSON, the event says so itself.
func (f *archiveFlags) noteCaveats(cmd *cobra.Command, e station.AddEvent) {
	if e.Unproven && !f.json {
		f.note(cmd, "Some copies are unproven: no stranger has reached their hosts yet, so it is unknown whether those can serve with no other peer up. "+
			"Run 'umbra archive verify' from another network, which tries them.")
	}
	if e.Untrusted && !f.json {
		f.note(cmd, "The origin names no trusted keeper, so nothing shows that the three hosts of a file belong to three people.")
	}
}
