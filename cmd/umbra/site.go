package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"umbra"
	"umbra/internal/app/site"
	"umbra/internal/base/secret"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

func newSiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "site LINK --out DIR",
		Short: "Write the page that needs no install, for any static web host",
		Long: "Writes the page in which people watch, relay and replay with nothing but a browser.\n" +
			"Copy the folder to any static web host that has https, and share its address.\n\n" +
			"The page holds the IP addresses that the link's names have now. Write it again if they change.",
		Example: "  umbra site umbra://KEY@eclipse.example.org:7400 --out public/eclipse",
		Args:    cobra.ExactArgs(1),
	}
	out := cmd.Flags().String("out", "", "the `DIR` to write to")
	cmd.MarkFlagRequired("out")
	gateway := addParsedFlag(cmd, "gateway", "", site.ParseGateway, "the `URL` of an HLS gateway, for browsers that cannot run umbra")
	title := cmd.Flags().String("title", "", "the `TEXT` that chats and social networks show in the preview of a link to the page")
	withShow := cmd.Flags().Bool("show", false, "also write the archived show as files, so that the web host carries the replay")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *out == "" {
			return errors.New("--out needs a folder")
		}
		cfg := site.Config{Title: *title, LeftOut: func(err error, onlyReplay bool) {
			if onlyReplay {
				cmd.PrintErrln("umbra: no origin was found, so the page has only the replay, and cannot show the broadcast live.")
			}
			cmd.PrintErrf("umbra: the page lacks part of the link, so write it again once these names can be looked up:\n%v\n", err)
		}}
		cfg.Inside = func(addr netip.AddrPort) {
			cmd.PrintErrf("umbra: %s is no address of the internet, so only visitors on its own network can reach it.\n", addr)
		}
		if cfg.Link, err = invite.Parse(args[0]); err != nil {
			return err
		}
		if gateway.value != nil {
			cfg.Gateway = *gateway.value
		}
		home := filepath.Join(*out, site.Home)
		if old, err := os.ReadFile(home); err == nil && !bytes.Contains(old, []byte(site.Signature)) {
			return fmt.Errorf("%s is not umbra's page, so it is left alone. Give --out a folder of its own", home)
		}
		if err := secret.CheckFolder(cmd.Context(), *out); err != nil {
			return fmt.Errorf("%w. The page's folder is for publishing, so give --out a folder of its own, and never a data folder", err)
		}
		node, err := site.Node(cmd.Context(), umbra.Source)
		if err != nil {
			return err
		}
		var shortfall error
		if *withShow {
			if cfg.Show, shortfall, err = writeShow(cmd, cfg.Link, *out); err != nil {
				return err
			}
		}
		files, err := site.Build(cmd.Context(), cfg, node)
		if err == nil {
			err = files.Write(*out)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s and its files, %.2f MB compressed.\n", home, float64(files.CompressedSize())/1e6)
		}
		return cmp.Or(err, shortfall)
	}
	return cmd
}

// writeShow writes the show beside the page. With a shortfall, the files play, but may not be the whole show.
func writeShow(cmd *cobra.Command, link invite.Link, out string) (show *site.Show, shortfall, err error) {
	client, err := new(archiveFlags).dial(cmd, link, nil)
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	folder := fmt.Sprintf("show-%.10x", []byte(link.Key))
	hosted, err := client.WriteShow(cmd.Context(), identity.Key(link.Key), filepath.Join(out, folder))
	if err != nil {
		return nil, nil, fmt.Errorf("the show was not written: %w", err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d seconds of the show, and %d in the small picture, %.1f MB in all.\n", hosted.Seconds-hosted.Lacking, hosted.Small, float64(hosted.Bytes)/1e6)
	if shortfall = hosted.Doubt; hosted.Lacking > 0 {
		shortfall = fmt.Errorf("no keeper gives %d of its seconds now", hosted.Lacking)
	}
	if shortfall != nil {
		shortfall = fmt.Errorf("the files may not be the whole show, so run this again later: %w", shortfall)
	}
	return &site.Show{Folder: folder + "/", Lists: hosted.Lists, Headings: hosted.Headings}, shortfall, nil
}
