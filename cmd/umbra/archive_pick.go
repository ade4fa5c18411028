package main

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
)

// pickFlags choose items.
type pickFlags struct {
	archiveFlags
	telescope, name, from, to, at, within string
	pagesAfter                            int  // so many items, if the command can take its list in pages
	listsOnly                             bool // the command fetches nothing
	stream                                bool
	needsNewest                           bool // the command fails for a name whose newest version is unknown
	namesDoubts                           bool // the command itself names the chunks that may be from off air
	keepSigned                            bool // the command needs the entries as they were signed
	failsOnDoubt, acceptsDoubt            bool // the command has the flag --accept-doubt, and was given it
}

func (f *pickFlags) add(cmd *cobra.Command) {
	f.archiveFlags.add(cmd)
	f.addFilters(cmd)
}

func (f *pickFlags) addFilters(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.telescope, "telescope", "", "only this telescope's files")
	f.addName(cmd)
	flags.StringVar(&f.from, "from", "", "only from this `TIME` on, as in 2027-08-02T10:05 (UTC)")
	flags.StringVar(&f.to, "to", "", "only up to the end of this `TIME`: a day, a minute or a second")
	flags.StringVar(&f.at, "at", "", "only around this `TIME`, or a marked moment such as 'second contact'")
	flags.StringVar(&f.within, "within", "", "with --at: how `LONG` before and after it (default 10s)")
	flags.BoolVar(&f.stream, "stream", false, "the show's chunks too; only --from, --to and --at narrow them")
}

func (f *pickFlags) addName(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.name, "name", "", "only names that hold this `TEXT`, lie in it as a folder, or match it as a glob")
}

// filters pick the items, as many at a time as a search takes. They leave out --at, which may need the archive.
func (f *pickFlags) filters(wanted []string) (filters []catalogue.Filter, err error) {
	filter, err := catalogue.ParseFilter(f.telescope, f.name, f.from, f.to)
	if len(wanted) == 0 {
		filter.NoStream = !f.stream && !strings.EqualFold(filter.Telescope, catalogue.Stream)
		filters = append(filters, filter)
	}
	for some := range slices.Chunk(wanted, catalogue.MaxWanted) {
		filter.Wanted = nil
		for _, want := range some {
			filter.Wanted = append(filter.Wanted, filepath.ToSlash(want))
		}
		filters = append(filters, filter)
	}
	// Items, a telescope and a name choose among the files. --stream adds the show, which only the times narrow.
	if f.stream && (len(wanted) > 0 || filter.Telescope != "" || filter.Name != "") && !f.choosesChunks(wanted) {
		filters = append(filters, catalogue.Filter{Telescope: catalogue.Stream, From: filter.From, To: filter.To})
	}
	return filters, err
}

// choosesChunks reports whether the items, the telescope or the name say themselves which chunks are meant.
func (f *pickFlags) choosesChunks(wanted []string) bool {
	return strings.EqualFold(strings.TrimSpace(f.telescope), catalogue.Stream) ||
		slices.ContainsFunc(append([]string{f.name}, wanted...), func(want string) bool { return strings.HasPrefix(filepath.ToSlash(want), catalogue.Stream+"/") })
}

// itemEvent reports on one item.
type itemEvent struct {
	Event   string             `json:"event"`
	Item    string             `json:"item"`
	SHA256  string             `json:"sha256,omitempty"`
	Size    *int64             `json:"size,omitempty"`
	Path    string             `json:"path,omitempty"`
	Version catalogue.Standing `json:"version,omitempty"`
	Error   string             `json:"error,omitempty"`
	AsOf    *time.Time         `json:"as_of,omitempty"`
}

// picked is the items that a command has selected, and the count of those that failed.
type picked struct {
	source
	cmd    *cobra.Command
	flags  *pickFlags
	items  []catalogue.Item
	pages  iter.Seq2[catalogue.Item, error] // in place of items, for a long list
	signed map[*catalogue.Entry]catalogue.Signed
	failed int
	// records are the operator's decisions, as far as the list has them.
	records catalogue.Records
	// withdrawn are the items that would have been picked but for those decisions.
	withdrawn []catalogue.Item
	// doubts are the chunks that may or may not have been on air.
	doubts      client.Doubts
	unsureDates client.UnsureDates
	// coverage says up to what time the list of items is known to be complete.
	coverage catalogue.Coverage
	// mayLackItems says that the command needs a whole list, and that neither an origin nor a closed archive stands behind this one.
	mayLackItems bool
	unproven     error // why the result may be wrong
}

// run opens SOURCE [ITEM...] and gives use the items. It fails if any ITEM is
// unknown, or use reported a failure.
func (f *pickFlags) run(cmd *cobra.Command, args []string, use func(*picked) error) error {
	if _, err := f.filters(nil); err != nil {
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
	var keep func(catalogue.Signed, *catalogue.Entry)
	if f.keepSigned {
		keep = func(signed catalogue.Signed, e *catalogue.Entry) { p.signed[e] = signed }
	}
	var incomplete error
	filters, err := f.filters(wanted)
	if err != nil {
		return err
	}
	moments := sync.OnceValues(p.moments)
	for i, filter := range filters {
		if err := filter.Around(f.at, f.within, moments); err != nil {
			return err
		}
		filter.NoStream = filter.NoStream && s.edition == nil // an edition's chunks were chosen
		mayPage := len(wanted) <= 1 && len(filters) == 1
		found, err := p.selectItems(filter, keep, mayPage)
		lacksSome := p.pages == nil && (len(found.Items) == 0 || len(filter.Unmatched(found.Items)) > 0)
		if err == nil && p.fromLink() && !found.Coverage.Current && (lacksSome || p.needsWholeList(filter, found.Items)) {
			// An origin that has been off for long confirms no list until its operator vouches, but it gives all that it has.
			if p.OriginMayConfirm(cmd.Context()) {
				found, err = p.selectItems(filter, keep, mayPage)
			}
			if !p.HeardOrigins() && !found.Coverage.Current && p.needsWholeList(filter, found.Items) {
				p.mayLackItems = true
			}
		}
		if f.needsNewest {
			client.MarkReplaced(cmd.Context(), s.list, filter, found.Items)
			if s.Client != nil && p.fromReceipt() { // the correction may be in another receipt
				client.MarkReplaced(cmd.Context(), s.Remote, filter, found.Items)
			}
		}
		p.items, p.withdrawn, p.records = append(p.items, found.Items...), append(p.withdrawn, found.Withdrawn...), found.Records
		p.doubts, p.unsureDates = found.Doubts, found.UnsureDates
		p.reportUnsureDates(filter.From, filter.To)
		if caveat := p.doubts.Caveat(filter); caveat != "" && !f.namesDoubts {
			if f.note(cmd, caveat); !f.listsOnly {
				p.doubt(errUnsureAir)
			}
		}
		coverage := found.Coverage
		if i > 0 {
			coverage = coverage.Within(p.coverage)
		}
		p.coverage = coverage
		// What was found is still worth having, but the command must fail.
		if errors.Is(err, client.ErrMayBeShort) && (len(p.items) > 0 || p.pages != nil) {
			incomplete = err
		} else if err != nil {
			return err
		}
		if p.pages != nil {
			break
		}
		for _, name := range filter.Unmatched(found.Items) {
			if len((catalogue.Filter{Wanted: []string{name}}).Unmatched(found.Withdrawn)) == 0 {
				p.fail(name, client.ErrWithdrawn)
			} else {
				p.fail(name, cmp.Or(err, p.noSuchItem()))
			}
		}
	}
	if len(filters) > 1 {
		p.items = catalogue.Order(p.items)
	}
	if len(p.items)+p.failed == 0 && p.pages == nil && p.fromLink() && !p.coverage.Current {
		return p.noSuchItem()
	}
	if f.stream && len(p.items) > 0 && !slices.ContainsFunc(p.items, catalogue.Item.IsChunk) {
		f.note(cmd, "--stream adds nothing, because no chunk of the show was found.")
	}
	onlyChunks := len(p.items) > 0 && !slices.ContainsFunc(p.items, func(it catalogue.Item) bool { return !it.IsChunk() })
	if onlyChunks && len(wanted) == 0 && len(filters) > 1 {
		return errors.New("no listed file matches: for the show alone, give --telescope stream")
	}
	if s.edition != nil && !f.listsOnly {
		var missing []catalogue.Item
		if p.items, missing, err = edition.Resolve(cmd.Context(), s.Remote, p.items, keep); err != nil {
			return err
		}
		for _, it := range missing {
			p.fail(it.Path(), edition.ErrUnknown)
		}
	}
	err = errors.Join(use(p), incomplete)
	p.reportUnordered()
	p.printCoverage(len(wanted) > 0, incomplete != nil)
	if cmd.Context().Err() != nil {
		return errors.New("interrupted")
	}
	if err == nil && p.failed > 0 {
		err = fmt.Errorf("%s failed", count(p.failed, "item"))
	}
	if p.mayLackItems {
		p.doubt(errNotCurrent)
	}
	return cmp.Or(err, p.doubtsFail())
}

func (p *picked) moments() ([]catalogue.Moment, error) {
	if p.Client == nil {
		return nil, errors.New("a moment's name needs the archive: give its time instead")
	}
	return client.Moments(p.cmd.Context(), p.Remote)
}

// reportUnordered says of which names the newest version is unknown. That fails a command which hands out or checks files.
func (p *picked) reportUnordered() {
	said := ""
	for _, it := range p.items {
		if !it.OrderUnknown || it.Path() == said {
			continue
		}
		said = it.Path()
		err := errors.New("which of its versions was added last is unknown, because two runs of the origin added them without knowing of each other. " +
			"The likeliest has the name; add the right one again to settle it")
		if p.flags.needsNewest {
			p.fail(said, err)
		} else if !p.flags.json {
			p.cmd.PrintErrln(printable(said + ": " + err.Error()))
		}
	}
}

// label is an item's path, and its standing if the name has other versions.
func label(it catalogue.Item) string {
	if it.Standing == "" {
		return it.Path()
	}
	return fmt.Sprintf("%s  (%s, %x)", it.Path(), it.Standing, it.Hash[:4])
}

func (p *picked) totalBytes() (total int64) {
	for _, it := range p.items {
		total += it.Size
	}
	return total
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
	p.flags.print(p.cmd, itemEvent{Event: event, Item: l.Item, SHA256: l.SHA256, Size: &l.Size, Path: path, Version: it.Standing, AsOf: p.asOf(it)}, "%s %s", event, label(it))
}

// asOf is the time up to which the list is sure to have any later version of an item, or nil.
func (p *picked) asOf(it catalogue.Item) *time.Time {
	return p.coverage.NewestUntil(it.Entry.Stamp().Run)
}

// newestAsOf is the earliest asOf among the newest versions of the files, or nil if one has none.
func (p *picked) newestAsOf() *time.Time {
	earliest := p.coverage.AsOf()
	for i, it := range p.items {
		if it.Entry.Telescope == catalogue.Stream || i > 0 && p.items[i-1].Path() == it.Path() {
			continue
		}
		if until := p.asOf(it); until == nil || earliest == nil {
			return nil
		} else if until.Before(*earliest) {
			earliest = until
		}
	}
	return earliest
}

// fromLink reports whether the items come from the archive's own list, and not from a receipt or an edition.
func (p *picked) fromLink() bool { return p.Client != nil && p.list == client.Searcher(p.Remote) }

// fromReceipt reports whether the items are a receipt's, which says nothing of the rest of the archive.
func (p *picked) fromReceipt() bool {
	_, ok := p.list.(*station.Receipt)
	return ok
}

func (p *picked) noSuchItem() error {
	if p.fromReceipt() {
		return errors.New("the receipt has no such item")
	} else if p.edition != nil {
		return errors.New("the edition has no such item")
	}
	return p.coverage.NoSuch("item")
}

// printCoverage says on standard error what the list of items is complete for.
func (p *picked) printCoverage(named, mayBeShort bool) {
	if p.fromReceipt() {
		return
	}
	if e := p.edition; e != nil && p.flags.json {
		writeJSON(p.cmd.ErrOrStderr(), map[string]any{"event": "edition", "sha256": e.ID.String(), "files": len(e.Items), "bytes": e.Bytes, "citation": e.Citation()})
		return
	} else if e != nil {
		p.cmd.PrintErrln(printable(fmt.Sprintf("The edition has %s, %s. %s", count(len(e.Items), "file"), byteSize(e.Bytes), e.Citation())))
		return
	}
	report := p.coverage.Report(mayBeShort)
	switch newest := p.newestAsOf(); {
	case !named || len(p.items) == 0:
	case newest == nil || mayBeShort:
		report.Text += " A file asked for by name may have a newer version."
	case newest.Equal(*report.AsOf):
		report.Text += " A file asked for by name is the newest version as of then."
	default:
		report.Text += fmt.Sprintf(" A file asked for by name is the newest version as of %s. One that was added later, outside those spans, may be missing.", newest.Format(time.RFC3339))
	}
	if !report.Current && !mayBeShort && !named {
		report.Text += " The archive may have more, since no origin confirms this list and the archive has not been closed."
	}
	if !p.flags.json {
		p.cmd.PrintErrln(report.Text)
		return
	}
	writeJSON(p.cmd.ErrOrStderr(), struct {
		Event string `json:"event"`
		catalogue.CoverageReport
	}{"coverage", report})
}
