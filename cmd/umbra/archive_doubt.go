package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"umbra/internal/archive/catalogue"
)

// A command that reads the archive exits with 0 only if signed records prove that its result is whole and in order.
// Where they do not, it still gives its result. It then exits with 1, unless the user has accepted the doubt.

const acceptDoubt = "accept-doubt"

var (
	errNotCurrent = errors.New("the archive may have more or newer items, since it has not been closed, and an origin does not answer, " +
		"or waits for its earlier keepers or for 'umbra archive vouch'")
	errUnsureDates = errors.New("the times may have picked the wrong seconds of the show")
	errUnsureAir   = errors.New("it is unknown whether some of the chunks were on air")
)

func (f *pickFlags) addAcceptDoubt(cmd *cobra.Command) {
	f.failsOnDoubt = true
	cmd.Flags().BoolVar(&f.acceptsDoubt, acceptDoubt, false, "exit with 0 even if nothing proves that the result is whole and in order")
}

// doubt notes why the result may be wrong. It ignores nil, and a reason that it has.
func (p *picked) doubt(reason error) {
	if !errors.Is(p.unproven, reason) {
		p.unproven = errors.Join(p.unproven, reason)
	}
}

// doubtsFail returns the command's error for all that it has doubted, or nil.
func (p *picked) doubtsFail() error {
	if p.unproven == nil || !p.flags.failsOnDoubt || p.flags.acceptsDoubt {
		return nil
	}
	return fmt.Errorf("%w. If the result will do as it is, add --%s", p.unproven, acceptDoubt)
}

// needsWholeList reports whether the command would fail if the list that a filter has found lacked items. A file that was asked for by its name or hash is all there.
func (p *picked) needsWholeList(filter catalogue.Filter, found []catalogue.Item) bool {
	f := p.flags
	return f.failsOnDoubt && !f.acceptsDoubt && !f.listsOnly && len(found) > 0 && !filter.Settled(found, true)
}

// reportUnsureDates says so if the chunks that a span of time picks depend on dates that may be wrong.
func (p *picked) reportUnsureDates(from, to int64) {
	if caveat := p.unsureDates.Caveat(from, to); caveat != "" {
		p.flags.note(p.cmd, caveat)
		p.doubt(errUnsureDates)
	}
}
