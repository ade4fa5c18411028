// Package switches makes a real umbra process misbehave or have a wrong clock.
// The variable UMBRA_LAB sets the switches at the start, and POST /lab replaces
// them all later. Only a build with -tags lab contains this package.
package switches

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/tree"
	"umbra/lab/misbehave"
)

// settings is the JSON object that UMBRA_LAB and POST /lab take.
type settings struct {
	SkewS    float64 `json:"skew_s"`
	Tamper   bool    `json:"tamper"`
	Withhold bool    `json:"withhold"`
	Boast    bool    `json:"boast"`
	Squat    bool    `json:"squat"`
	Relabel  bool    `json:"relabel"`
	Mislead  bool    `json:"mislead"`
	Ignore   bool    `json:"ignore"`
	Delay    bool    `json:"delay"`
	Discard  bool    `json:"discard"`
}

// process holds the parts of one process that the settings act on.
type process struct {
	settings atomic.Pointer[settings]
	keeper   misbehave.Keeper
	rogue    *misbehave.Rogue // nil on an origin; guarded by the peer's lock
}

// MisbehaveHooks returns the hooks that apply the switches to a process.
func MisbehaveHooks() (daemon.Hooks, error) {
	p := new(process)
	err := p.read(strings.NewReader(os.Getenv("UMBRA_LAB")))
	return daemon.Hooks{ClockOffset: p.skew, Filter: p.filter, Conduct: &p.keeper, Serve: p.serve}, err
}

func (p *process) read(from io.Reader) error {
	var s settings
	decoder := json.NewDecoder(from)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil && err != io.EOF {
		return fmt.Errorf("lab switches: %w", err)
	}
	p.settings.Store(&s)
	return nil
}

func (p *process) skew() time.Duration {
	return time.Duration(p.settings.Load().SkewS * float64(time.Second))
}

func (p *process) filter(config tree.ViewerConfig, env tree.Env) peer.Filter {
	p.rogue = misbehave.New(config, env)
	return p.rogue
}

func (p *process) serve(d *daemon.Daemon) {
	p.apply(d.Peer)
	d.Web.HandleFunc("POST /lab", func(w http.ResponseWriter, r *http.Request) {
		if err := p.read(http.MaxBytesReader(w, r.Body, 1<<10)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		p.apply(d.Peer)
	})
}

func (p *process) apply(to *peer.Peer) {
	s := p.settings.Load()
	p.keeper.Set(s.Discard, s.Tamper)
	if p.rogue != nil {
		to.Do(func(tree.Node, unit.Instant) {
			p.rogue.Set(misbehave.Switches{Tamper: s.Tamper, Withhold: s.Withhold, Boast: s.Boast, Squat: s.Squat, Mislead: s.Mislead, Ignore: s.Ignore, Delay: s.Delay, Relabel: s.Relabel})
		})
	}
}
