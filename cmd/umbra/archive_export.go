package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/registrar"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/media"
)

// exportAhead chunks are fetched while one is written.
const exportAhead = 32

func newArchiveExport() *cobra.Command {
	var flags pickFlags
	var out, from, to, orderText, telescope string
	cmd := &cobra.Command{
		Use:   "export SOURCE --out FILE",
		Short: "Write a span of the stream as one MP4 file, and report its gaps",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := refuseExisting(out); err != nil {
				return err
			}
			want, err := parseSpan(from, to)
			if err != nil {
				return err
			}
			order, orderChosen, err := parseOrder(orderText)
			if err != nil {
				return err
			}
			flags.namesDoubts = true
			flags.telescope = catalogue.Stream // all of it, since the chunks beside the span show what is missing at its ends
			return flags.run(cmd, args, func(p *picked) error {
				numbers := numbering{clocks: chain.ClocksOf(p.items)}
				oneTelescope := cmd.Flags().Changed("telescope")
				if oneTelescope {
					p.keepSentBy(telescope)
				}
				p.reportUnsureDates(want.times())
				opt := chain.Options{Clocks: numbers.clocks, Tails: chain.TailsOf(p.items), Order: order, SeekRepeats: true, EverySender: oneTelescope}
				whole, want := p.items, want.fromChunkStart(p.items, opt)
				p.items, numbers.first, numbers.last = want.cutWithLate(p.items)
				around := outside(whole, p.items)
				opt.Read = new(client.Pictures).Reader(cmd.Context(), p.Fetcher, p.items)
				part := want.partOf(p.items, whole, opt)
				numbers.take(p.items, part)
				p.items = part.Show
				if len(p.items) == 0 && p.fromLink() && !p.coverage.Current {
					return p.coverage.NoSuch("span of the stream")
				} else if len(p.items) == 0 && oneTelescope {
					return fmt.Errorf("in that span, the archive has nothing that 'umbra send' has brought from the telescope %q", telescope)
				} else if len(p.items) == 0 {
					return errors.New("the archive has none of the stream in that span")
				}
				doubts := want.doubtsAbout(part.Show, whole, p.doubts)
				lost := p.reportNotes(append(part.Notes, doubts.Notes()...), orderChosen)
				var pauses map[string]*pause
				if !oneTelescope {
					if pauses, err = p.findPauses(around, want); err != nil {
						return err
					}
				}
				gaps, err := p.export(out, numbers, part.Continues, part.Notes, pauses)
				if gaps == 0 && want.endsWithin(whole) { // the chunks themselves show that the span has no others
					p.mayLackItems = false
				} else if !p.coverage.Closed && registrar.OriginsOwe(p.coverage.Notes) {
					p.doubt(errStillHeld)
				}
				return cmp.Or(err, lost)
			})
		},
	}
	flags.archiveFlags.add(cmd)
	flags.addAcceptDoubt(cmd)
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	cmd.Flags().StringVar(&from, "from", "", "the first chunk: a `TIME` as in 2027-08-02T10:05 (UTC), or its number")
	cmd.Flags().StringVar(&to, "to", "", "the last chunk: a `TIME`, or its number")
	cmd.Flags().StringVar(&orderText, "order", "", "go by `time` or by number, if the two disagree about runs that never met")
	cmd.Flags().StringVar(&telescope, "telescope", "", "write all that the telescope with this `NAME` has sent with umbra send, also while another stood in for it")
	cmd.Flags().SetAnnotation("telescope", emptyIsAValue, []string{"the stream key's telescope"})
	cmd.MarkFlagRequired("out")
	return cmd
}

// keepSentBy leaves only the chunks from one telescope's senders.
func (p *picked) keepSentBy(telescope string) {
	isOthers := func(it catalogue.Item) bool {
		tape := chain.RecordOf(it.Facts.Link).Tape
		return tape.ID == 0 || tape.Telescope != chain.TelescopeSum(telescope)
	}
	for _, items := range []*[]catalogue.Item{&p.items, &p.doubts.Kept, &p.doubts.LeftOut} {
		*items = slices.DeleteFunc(*items, isOthers)
	}
}

// export writes the picked chunks, and reports and counts its gaps. It leaves out a chunk that is listed but cannot be fetched, and then fails.
// continues and notes are as in chain.Part.
func (p *picked) export(out string, numbers numbering, continues []bool, notes []chain.Note, pauses map[string]*pause) (gaps int, err error) {
	partial := filepath.Join(filepath.Dir(out), ".umbra-"+rand.Text()+".part")
	file, err := os.OpenFile(partial, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return gaps, err
	}
	defer os.Remove(partial)
	defer file.Close()
	mp4, places := media.NewExport(file), map[uint64]chain.Place{}
	mp4.MayFollow = func(last, next uint64, span time.Duration) bool {
		return numbers.clocks.MayFollow(places[last], places[next], span)
	}
	bar := startBar(p.cmd, !p.flags.json, "exporting")
	defer bar.stop()

	type fetched struct {
		bytes.Buffer
		err error
	}
	done, total := int64(0), p.totalBytes()
	leads, _ := p.Fetcher.Locations(p.cmd.Context(), p.items)
	var written []chain.Place
	var sounds soundLedger
	hasLast, steps := false, newStepFinder(numbers.clocks, &p.records, notes)
	err = client.InOrder(p.cmd.Context(), p.items, exportAhead, func(ctx context.Context, it catalogue.Item) *fetched {
		f := new(fetched)
		f.err = p.Fetcher.Copy(ctx, f, it, leads)
		return f
	}, func(it catalogue.Item, f *fetched) error {
		add, goesOn := mp4.Add, continues[0] && hasLast
		if goesOn {
			add = mp4.Continue
		}
		continues, hasLast, done = continues[1:], f.err == nil, done+it.Size
		if bar.set(done, total); f.err != nil {
			p.fail(it.Path(), f.err)
			return nil
		}
		written, places[it.Seq] = append(written, it.Place()), it.Place()
		steps.add(it.Place(), f.Bytes(), goesOn)
		if err := add(it.Seq, f.Bytes()); err != nil {
			return err
		}
		return p.fill(mp4, pauses[it.Path()], &sounds)
	})
	if err != nil {
		return gaps, err
	}
	p.reportSounds(&sounds)
	gaps = p.reportGaps(numbers.gaps(written))
	p.reportStepsBack(steps.found)
	report, err := mp4.Finish()
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return gaps, err
	}
	if err := refuseExisting(out); err != nil { // another program may have taken the name meanwhile
		return gaps, err
	}
	if err := os.Rename(partial, out); err != nil {
		return gaps, err
	}
	lost := p.reportOmissions(mp4.Omissions())
	if report.RateChanges > 0 {
		fmt.Fprintf(p.cmd.ErrOrStderr(), "The sound's sample rate changes at chunk %d. A browser stops there or plays at the wrong pitch, so use mpv, or export the parts apart with --from and --to.\n", report.FirstRateChange)
		p.doubt(errors.New("the file was written, but browsers cannot play all of it"))
	}
	p.flags.print(p.cmd, struct {
		Event string `json:"event"`
		Path  string `json:"path"`
		Gaps  int    `json:"gaps"`
		media.ExportReport
	}{"done", out, gaps, report}, "%s: %v of video, %s, %s left out for want of a keyframe",
		out, report.Length.Round(time.Second), count(gaps, "gap"), count(report.Skipped, "chunk"))
	return gaps, lost
}

func refuseExisting(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists already", path)
	}
	return nil
}
