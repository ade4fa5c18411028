package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/net/invite"
)

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Add raw frames to the archive; list, fetch, check and export it",
		Long: `Add raw frames to the archive; list, fetch, check and export it.

SOURCE is a link, or a receipt from 'umbra archive add'. ITEM is a name as 'ls'
shows it, a folder, or a SHA-256. Only 'add' needs the origin to be running.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newArchiveAuthorise(), newArchiveRevoke(), newArchiveAdd(), newArchiveLs(), newArchiveGet(),
		newArchiveStatus(), newArchiveVerify(), newArchiveExport(), newArchiveLink())
	return cmd
}

// archiveFlags are those of every command that asks the keepers.
type archiveFlags struct {
	listen string
	json   bool
}

func (f *archiveFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.listen, "listen", "", "send from this UDP `ADDR`")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON, one object a line")
}

// print writes event for a program, or the text, if any, for a person.
func (f *archiveFlags) print(cmd *cobra.Command, event any, format string, args ...any) {
	if f.json {
		writeJSON(cmd.OutOrStdout(), event)
	} else if format != "" {
		fmt.Fprintln(cmd.OutOrStdout(), printable(fmt.Sprintf(format, args...)))
	}
}

// printable escapes control characters, so that a station's file names cannot send commands to the terminal.
func printable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		quoted := strconv.Quote(text)
		return quoted[1 : len(quoted)-1]
	}
	return text
}

// source is an opened SOURCE argument. A receipt lists only its own items.
type source struct {
	*archive.Client // nil when offline
	list            client.Searcher
}

func readReceipt(path string) (*client.Receipt, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("neither a link, which starts with umbra://, nor a receipt: %w", err)
	}
	defer file.Close()
	r, err := client.ReadReceipt(file)
	if err == nil && len(r.Entries) == 0 {
		err = errors.New("the receipt lists nothing")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func (f *archiveFlags) open(cmd *cobra.Command, text string) (s source, err error) {
	var link invite.Link
	if strings.Contains(strings.ToLower(text), "umbra:") {
		link, err = invite.Parse(text)
	} else if r, readErr := readReceipt(text); readErr == nil {
		link, s.list = r.Link, r
	} else {
		err = readErr
	}
	if err != nil {
		return s, err
	}
	if s.Client, err = f.dial(cmd, link, nil); err == nil && s.list == nil {
		s.list = s.Remote
	}
	return s, err
}

// dial makes a client that says on standard error when it has to wait its turn.
func (f *archiveFlags) dial(cmd *cobra.Command, link invite.Link, key ed25519.PrivateKey) (*archive.Client, error) {
	client, err := archive.Dial(cmd.Context(), link, key, f.listen)
	if err != nil {
		return nil, err
	}
	stop, closeClient := f.reportBusy(cmd.Context(), cmd.ErrOrStderr(), client.Endpoint.BusyAnswers), client.Close
	client.Close = func() {
		stop()
		closeClient()
	}
	return client, nil
}

// pickFlags choose items.
type pickFlags struct {
	archiveFlags
	telescope, name, from, to string
	stream                    bool
}

func (f *pickFlags) add(cmd *cobra.Command) {
	f.archiveFlags.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.telescope, "telescope", "", "only this telescope's files")
	flags.StringVar(&f.name, "name", "", "only names that hold this `TEXT`, lie in it as a folder, or match it as a glob")
	flags.StringVar(&f.from, "from", "", "only from this `TIME` on, as in 2027-08-02T10:05 (UTC)")
	flags.StringVar(&f.to, "to", "", "only up to the end of this `TIME`: a day, a minute or a second")
	flags.BoolVar(&f.stream, "stream", false, "the stream's chunks too")
}

func (f *pickFlags) filter(wanted []string) (filter catalogue.Filter, err error) {
	filter, err = catalogue.ParseFilter(f.telescope, f.name, f.from, f.to)
	for _, want := range wanted {
		filter.Wanted = append(filter.Wanted, filepath.ToSlash(want))
	}
	filter.NoStream = !f.stream && len(wanted) == 0 && !strings.EqualFold(filter.Telescope, catalogue.Stream)
	return filter, err
}

// itemEvent reports on one item.
type itemEvent struct {
	Event  string     `json:"event"`
	Item   string     `json:"item"`
	SHA256 string     `json:"sha256,omitempty"`
	Size   *int64     `json:"size,omitempty"`
	Path   string     `json:"path,omitempty"`
	Error  string     `json:"error,omitempty"`
	AsOf   *time.Time `json:"as_of,omitempty"`
}

// picked is the items that a command has selected, and the count of those that failed.
type picked struct {
	source
	cmd    *cobra.Command
	flags  *pickFlags
	items  []catalogue.Item
	signed map[*catalogue.Entry]catalogue.Signed
	failed int
	// coverage says up to what time the list of items is known to be complete.
	coverage catalogue.Coverage
}

// run opens SOURCE [ITEM...] and gives use the items. It fails if any ITEM is
// unknown, or use reported a failure.
func (f *pickFlags) run(cmd *cobra.Command, args []string, use func(*picked) error) error {
	if _, err := f.filter(nil); err != nil {
		return err
	}
	s, err := f.open(cmd, args[0])
	if err != nil {
		return err
	}
	defer s.Close()
	return f.pick(cmd, s, args[1:], use)
}

func (f *pickFlags) pick(cmd *cobra.Command, s source, wanted []string, use func(*picked) error) error {
	p := &picked{source: s, cmd: cmd, flags: f, signed: map[*catalogue.Entry]catalogue.Signed{}}
	var incomplete error
	for start := 0; start == 0 || start < len(wanted); start += catalogue.MaxWanted {
		filter, err := f.filter(wanted[start:min(start+catalogue.MaxWanted, len(wanted))])
		if err != nil {
			return err
		}
		before := len(p.items)
		coverage, err := client.Search(cmd.Context(), s.list, filter, func(signed catalogue.Signed, items []catalogue.Item) {
			p.items, p.signed[items[0].Entry] = append(p.items, items...), signed
		})
		if start > 0 {
			coverage = coverage.Within(p.coverage)
		}
		p.coverage = coverage
		// What was found is still worth having, but the command must fail.
		if errors.Is(err, client.ErrMayBeShort) && len(p.items) > 0 {
			incomplete = err
		} else if err != nil {
			return err
		}
		for _, name := range filter.Unmatched(p.items[before:]) {
			p.fail(name, cmp.Or(err, p.noSuchItem()))
		}
	}
	p.items = catalogue.Order(p.items)
	err := errors.Join(use(p), incomplete)
	p.printCoverage(len(wanted) > 0, incomplete != nil)
	if cmd.Context().Err() != nil {
		return errors.New("interrupted")
	}
	if err == nil && p.failed > 0 {
		err = fmt.Errorf("%s failed", count(p.failed, "item"))
	}
	return err
}

func (p *picked) fail(item string, err error) {
	p.failed++
	if p.flags.json {
		p.flags.print(p.cmd, itemEvent{Event: "failed", Item: item, Error: err.Error(), AsOf: p.coverage.AsOf()}, "")
	} else {
		p.cmd.PrintErrln(printable(item + ": " + err.Error()))
	}
}

// report prints an item's outcome: event, or its failure.
func (p *picked) report(event string, it catalogue.Item, path string, err error) {
	if err != nil {
		p.fail(it.Path(), err)
		return
	}
	l := it.Listing()
	p.flags.print(p.cmd, itemEvent{Event: event, Item: l.Item, SHA256: l.SHA256, Size: &l.Size, Path: path, AsOf: p.coverage.AsOf()}, "%s %s", event, l.Item)
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return strconv.Itoa(n) + " " + noun
}
