package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

func newArchiveAdd() *cobra.Command {
	var flags archiveFlags
	var job client.AddJob
	var keyFile, data string
	cmd := &cobra.Command{
		Use:   "add (--station FILE | --data DIR --telescope NAME) PATH...",
		Short: "Add files and folders; run it again to resume",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			job.Paths, job.Telescope = paths, strings.TrimSpace(job.Telescope)
			bar := startBar(cmd, !flags.json, "sending")
			defer bar.stop()
			emit := func(e client.AddEvent) { printAddEvent(cmd, &flags, bar, e) }
			if data != "" {
				if err := catalogue.CheckTelescope(job.Telescope); err != nil {
					return err
				}
				job.Receipt = cmp.Or(job.Receipt, filepath.Join(data, job.Telescope+".receipt"))
				return archive.AddAtOrigin(cmd.Context(), data, job, emit)
			}
			authority, err := client.ReadCredentials(keyFile)
			if err != nil {
				return err
			}
			caller, err := flags.dial(cmd, authority.Link, authority.Key)
			if err != nil {
				return err
			}
			defer caller.Close()
			job.Telescope, job.Private, job.Receipt = authority.Telescope, []string{keyFile}, cmp.Or(job.Receipt, keyFile+".receipt")
			return client.Add(cmd.Context(), job, authority.Link, authority.Depositor(caller.Remote), emit)
		},
	}
	flags.add(cmd)
	cmd.Flags().StringVar(&keyFile, "station", "", "the `FILE` from 'umbra archive authorise'")
	cmd.Flags().StringVar(&data, "data", "", "on the origin's computer instead: the running origin's data `DIR`")
	cmd.Flags().StringVar(&job.Telescope, "telescope", "", "with --data: the `NAME` that the files will stand under")
	cmd.Flags().StringVar(&job.Receipt, "receipt", "", "the receipt's `FILE` (default: the station's file with .receipt added)")
	cmd.Flags().BoolVar(&job.Watch, "watch", false, "go on adding new files, each once it has been quiet for 5 s")
	cmd.MarkFlagsOneRequired("station", "data")
	cmd.MarkFlagsMutuallyExclusive("station", "data")
	cmd.MarkFlagsRequiredTogether("data", "telescope")
	return cmd
}

func printAddEvent(cmd *cobra.Command, flags *archiveFlags, bar progressBar, e client.AddEvent) {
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
	case "done":
		text = fmt.Sprintf("%s archived, %s. The receipt is %s", count(int(*e.Files), "file"), byteSize(*e.Bytes), e.Receipt)
	}
	if flags.json || text != "" {
		flags.print(cmd, e, "%s", text)
	}
}
