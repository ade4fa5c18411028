package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/app/datadir"
	"umbra/internal/app/origin"
	"umbra/internal/app/sender"
	"umbra/internal/app/sender/spool"
	"umbra/internal/net/invite"
)

const (
	// keyVariable keeps the key out of the list of processes.
	keyVariable = "UMBRA_STREAM_KEY"
	// statusEvery is how often a person is shown a status that has not changed.
	statusEvery = 10 * time.Second
)

func newSendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "send LINK --key KEY",
		Short: "Send an encoder's stream to the origins over a line that may drop",
		Long: "Runs beside an encoder, records its stream, and sends it to the origins in LINK.\n\n" +
			"What a drop of the line keeps from viewers reaches the archive afterwards.\n" +
			"It exits with 0 only when all of it is archived, or is not wanted.",
		Example: "  umbra send umbra://... --key KEY\n" +
			"  ffmpeg ... -f mpegts - | umbra send umbra://... --key KEY --stdin",
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	key := flags.String("key", "", "the telescope's stream `KEY`, or its whole address from the console (default $"+keyVariable+")")
	data := flags.String("data", "", "the `DIR` in which video waits (default umbra/send in your settings folder)")
	rtmp := flags.String("rtmp", "", "`ADDR` for RTMP encoders, or off (default 127.0.0.1:1935, or off with --stdin or --srt)")
	srt := flags.String("srt", "", "UDP `ADDR` for SRT encoders (default off)")
	stdin := flags.Bool("stdin", false, "read MPEG-TS from standard input")
	accept := flags.StringArray("accept", nil, "send the recording in this `DIR`, which was set aside, as this telescope's and by its own dates")
	asJSON := flags.Bool("json", false, "print events as JSON, one a line")
	var level slog.Level
	flags.TextVar(&level, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := senderConfig(args[0], cmp.Or(*key, os.Getenv(keyVariable)), *data)
		if err != nil {
			return err
		}
		if cfg.Accepted, err = tapesNamed(cfg.Data, *accept); err != nil {
			return err
		}
		cfg.RTMP, cfg.SRT = encoderAddress(*rtmp), encoderAddress(*srt)
		if *stdin {
			cfg.Stdin, cfg.StdinIsFile = cmd.InOrStdin(), isRegularFile(cmd.InOrStdin())
		} else if *rtmp == "" && cfg.SRT == "" {
			cfg.RTMP = encoderAddress("1935")
		}
		signal.Ignore(syscall.SIGPIPE) // a reader that has gone must not end the recording
		queueOutput(cmd, *asJSON)
		cfg.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
		out := &senderOutput{outputFlags: outputFlags{json: *asJSON}, to: cmd.OutOrStdout()}
		cfg.OnReady, cfg.OnStatus = out.ready, out.status
		err = sender.Run(cmd.Context(), cfg)
		if errors.Is(err, datadir.ErrInUse) {
			return fmt.Errorf("%w\nGive each telescope on this computer its own --data", err)
		}
		if err == nil {
			out.done()
		}
		return err
	}
	return cmd
}

func senderConfig(link, key, data string) (cfg sender.Config, err error) {
	cfg = sender.Config{Key: streamKeyIn(key), Data: data, Wall: hooks.Wall}
	cfg.Link, err = invite.Parse(link)
	switch {
	case err != nil:
		return cfg, err
	case len(cfg.Link.Origins) == 0:
		return cfg, errors.New("this link names no origin: copy the link from the origin's console")
	case cfg.Key == "":
		return cfg, errors.New("give the telescope's stream key with --key: the origin's console shows it")
	case data != "":
		return cfg, nil
	}
	home, err := os.UserConfigDir() // not the cache folder, which the system may empty
	if err != nil {
		return cfg, fmt.Errorf("no default data folder, so give --data: %w", err)
	}
	cfg.Data = filepath.Join(home, "umbra", "send")
	return cfg, nil
}

// tapesNamed reads the values of --accept. Each is the path or the name of a tape's folder.
func tapesNamed(data string, folders []string) (tapes []uint64, _ error) {
	home := filepath.Join(data, spool.Folder)
	for _, folder := range folders {
		name := strings.ToLower(filepath.Base(strings.TrimSpace(folder)))
		tape, ok := spool.TapeNamed(name)
		if _, err := os.Stat(filepath.Join(home, name)); !ok || err != nil {
			return nil, fmt.Errorf("--accept: %s is not one of the recordings in %s", folder, home)
		}
		tapes = append(tapes, tape)
	}
	return tapes, nil
}

// streamKeyIn takes a key, or an RTMP or SRT address that has one.
func streamKeyIn(text string) string {
	text = strings.Trim(text, " \t\r\n'\"")
	address, err := url.Parse(text)
	if err != nil || address.Host == "" {
		return text
	}
	return cmp.Or(address.Query().Get("passphrase"), strings.Trim(path.Base(address.Path), "/."))
}

// encoderAddress reads the value of --rtmp or --srt. A port alone is one on this computer.
func encoderAddress(value string) string {
	value = strings.TrimSpace(value)
	switch {
	case value == "" || strings.EqualFold(value, origin.Off):
		return ""
	case !strings.Contains(value, ":"):
		return net.JoinHostPort("127.0.0.1", value)
	}
	return value
}

var stateWords = map[sender.State]string{
	sender.Offline:   "Offline: the origin does not answer",
	sender.NoEncoder: "No picture from the encoder",
	sender.OffAir:    "Off air: the broadcast has been ended",
	sender.Behind:    "Behind: the line does not keep up",
	sender.Reserve:   "Ready: another telescope is on air",
	sender.Live:      "Live",
}

type senderOutput struct {
	outputFlags
	to      io.Writer
	shown   sender.Status
	shownAt time.Time
}

func (o *senderOutput) ready(r sender.Ready) {
	o.announce(o.to, r, greeting{rows: [][2]string{{"RTMP (secret)", r.RTMPURL}, {"SRT (secret)", r.SRTURL}, {"Video waits in", r.Data}}})
}

func (o *senderOutput) status(s sender.Status) {
	if o.json {
		writeJSON(o.to, s)
		return
	}
	if s.State == o.shown.State && s.Origins == o.shown.Origins && time.Since(o.shownAt) < statusEvery {
		return
	}
	o.shown, o.shownAt = s, time.Now()
	line := fmt.Sprintf("%s  %s. Origins: %d. Not yet archived: %d s (%.1f MB).", o.shownAt.Format(time.TimeOnly), stateWords[s.State], s.Origins, s.Seconds, float64(s.Bytes)/1e6)
	if s.Lost > 0 {
		line += fmt.Sprintf(" LOST: %d s.", s.Lost)
	}
	fmt.Fprintln(o.to, line)
}

func (o *senderOutput) done() {
	if o.json {
		writeJSON(o.to, map[string]string{"event": "done"})
	} else {
		fmt.Fprintln(o.to, "Nothing is owed: every second is archived, or was not wanted.")
	}
}
