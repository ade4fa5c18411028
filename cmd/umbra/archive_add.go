package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/net/invite"
)

func newArchiveAuthorise() *cobra.Command {
	var data, telescope, out string
	cmd := &cobra.Command{
		Use:     "authorise LINK --data DIR --telescope NAME --out FILE",
		Aliases: []string{"authorize"},
		Short:   "Make the file that lets one telescope's station add frames",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			link, err := invite.Parse(args[0])
			if err != nil {
				return err
			}
			key, err := datadir.ReadKey(data, datadir.OriginKey)
			if err != nil {
				return err
			}
			content, err := archive.Authorise(data, key.Private(), link, strings.TrimSpace(telescope))
			if errors.Is(err, archive.ErrUnrecorded) {
				cmd.PrintErrf("Warning: %v. That matters only while an origin that lost its folder cannot reach its earlier keepers.\n", err)
			} else if err != nil {
				return err
			}
			file, err := os.OpenFile(out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = file.Write(content)
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
			cmd.PrintErrf("Give %s to the station, privately: whoever has it can add that telescope's files.\n", out)
			return nil
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the origin's data `DIR`")
	cmd.Flags().StringVar(&telescope, "telescope", "", "the `NAME` that its files will stand under")
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	for _, name := range []string{"data", "telescope", "out"} {
		cmd.MarkFlagRequired(name)
	}
	return cmd
}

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
