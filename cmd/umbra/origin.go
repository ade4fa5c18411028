package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/origin"
	"umbra/internal/base/quantity"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

func newOriginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "origin --data DIR",
		Short: "Take an encoder's stream, sign it and root the tree",
		Long: "Takes an encoder's stream, signs it and roots the tree.\n\n" +
			"The first run makes the broadcast's key in DIR/origin.key. Back that file up:\n" +
			"it is what keeps the link valid.",
		Example: "  umbra origin --data eclipse --upload 60Mbps --advertise eclipse.example.org\n" +
			"  umbra origin --data eclipse --server a.example.org --server b.example.org\n" +
			"  umbra origin --data copy --upload 20Mbps --backup umbra://...",
		Args: cobra.NoArgs,
	}
	var serve serveFlags
	var cfg origin.Config
	serve.add(cmd, "required", "every address, port 7400", "127.0.0.1:7480")
	flags := cmd.Flags()
	upload := addParsedFlag(cmd, "upload", "60Mbps", quantity.Rate, "the upload `RATE` that the origin may use")
	stream := addParsedFlag(cmd, "stream", "2Mbps", quantity.Rate, "the stream's `RATE`, picture and sound together")
	smallRate := addSmallFlag(cmd)
	flags.StringVar(&cfg.RTMP, "rtmp", "", "`ADDR` for RTMP encoders, or off (default 127.0.0.1:1935)")
	flags.StringVar(&cfg.SRT, "srt", "", "UDP `ADDR` for SRT encoders (default off)")
	stdin := flags.Bool("stdin", false, "read MPEG-TS from standard input")
	flags.StringSliceVar(&cfg.Advertise, "advertise", nil, "`HOST` or HOST:PORT for the link, repeatable (default this machine's addresses)")
	flags.StringSliceVar(&cfg.Entries, "entry", nil, "`HOST` or HOST:PORT of a relay for the link to name, so that joiners ask there; repeatable (default port 7400)")
	// Behind servers, the origin needs no public address and nobody can flood its line. It is off because it needs servers of the operator's own,
	// and the show stops while all of them are away. Give it for a large event, or behind a carrier's NAT (journal/hidden-origin.md).
	flags.StringSliceVar(&cfg.Servers, "server", nil, "`HOST` or HOST:PORT of a relay of yours to stay behind, so that this computer needs no public address; repeatable (default port 7400)")
	// This shortens the link, and spares viewers calls to doors where nobody answers. It is off because a backup that is added
	// later needs those doors in links that are already printed. Give it if there will never be one (journal/hidden-origin.md).
	flags.BoolVar(&cfg.NoBackup, "no-backup", false, "with --server, leave the backup origin's ports out of the link")
	flags.StringSliceVar(&cfg.Telescopes, "telescope", nil, "the `NAME` of a telescope, which gets a stream key of its own; repeatable")
	// A trusted keeper stops one person with three addresses from discarding what was called archived. It is off because only the operator knows whom to trust,
	// and nothing is archived while they are all off. Give it if strangers keep what cannot be made again (journal/proof-of-lists-and-copies.md).
	trusted := flags.StringSlice("trusted-keeper", nil, "call nothing archived until a keeper with this public `KEY` has it; repeatable, and any one will do")
	title := addParsedFlag(cmd, "title", "", director.ParseTitle, "the show's `TITLE`, for viewers")
	starts := addParsedFlag(cmd, "starts", "", director.ParseTime, "the `TIME` in UTC that viewers count down to, such as '2027-08-02 10:05'")
	// It spares phones their battery and their data. It is off because they double the share of seconds at full quality in a full crowd.
	// Turn it on where most "Wi-Fi" is a metered hotspot, or where servers can carry everybody. See journal/phones-that-relay.md.
	flags.BoolVar(&cfg.PhonesOff, "no-phone-relays", false, "let no phone or tablet pass the stream on; the console can change that")
	// Room that is kept ahead took the dark seconds of an alert from 12% to none. It is off because only the operator knows of a rush, and that room
	// is taken from the full picture meanwhile. Give it when many will come at one time, as for totality (journal/rushes-and-reloads.md).
	expect := addParsedFlag(cmd, "expect", "", director.ParseViewers, "keep room for the small picture ahead of an audience of `N`, such as 12000 or 12k")
	expectAt := addParsedFlag(cmd, "expect-at", "", func(text string) (int64, error) { return director.ParseTimeNear(text, time.Now()) },
		"the `TIME` in UTC by which they will be there, such as 10:05 or 'in 20 min' (default that of --starts, or now)")
	flags.BoolVar(&cfg.Reopen, "reopen", false, "broadcast again after the broadcast was ended (acts only when newly added)")

	backup := flags.String("backup", "", "stand by for the origin of `LINK`, and take over if it fails; DIR needs a copy of its origin.key")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if serve.options.Data == "" {
			return errors.New("the origin needs --data DIR, a folder for the broadcast's key")
		}
		if flags.Changed("backup") {
			link, err := invite.Parse(*backup)
			if err != nil {
				return fmt.Errorf("--backup: %w", err)
			}
			cfg.Backup = &link
		}
		for _, text := range *trusted {
			key, err := hex.DecodeString(strings.TrimSpace(text))
			if err != nil || len(key) != len(identity.Key{}) {
				return fmt.Errorf("--trusted-keeper: %q is not a public key of 64 hex digits: the keeper's /status gives it as public_key", text)
			}
			cfg.TrustedKeepers = append(cfg.TrustedKeepers, identity.Key(key))
		}
		if cfg.Expect, cfg.ExpectAt = expect.text, expectAt.text; cfg.Expect == "" && cfg.ExpectAt != "" {
			return errors.New("--expect-at needs --expect N, the number of viewers")
		}
		var err error
		cfg.Small, err = smallRate(*stream.value)
		if err != nil {
			return err
		}
		ctx, options, input := serve.start(cmd, *stdin, greetOperator)
		cfg.Options, cfg.Upload, cfg.Rate = options, *upload.value, *stream.value
		if title.value != nil {
			cfg.Title = *title.value
		}
		if starts.value != nil {
			cfg.StartsMS = *starts.value
		}
		if *stdin {
			cfg.Stdin, cfg.StdinIsFile = input, isRegularFile(cmd.InOrStdin())
		}
		return origin.Run(ctx, cfg)
	}
	return cmd
}

func isRegularFile(r io.Reader) bool {
	file, ok := r.(fs.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func greetOperator(r daemon.Ready) greeting {
	console := httpapi.OwnerURL(r.HTTP, r.Token)
	g := greeting{console, [][2]string{
		{"Link to share", r.Link},
		{"Console (secret)", console},
		{"RTMP (secret)", r.RTMPURL},
		{"SRT (secret)", r.SRTURL},
	}}
	for _, t := range r.Telescopes {
		g.rows = append(g.rows, [2]string{t.Name + ", RTMP (secret)", t.RTMPURL}, [2]string{t.Name + ", SRT (secret)", t.SRTURL})
	}
	return g
}
