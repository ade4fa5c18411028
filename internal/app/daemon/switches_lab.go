//go:build lab

package daemon

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/lab/misbehave"
)

// switches make a lab build misbehave or have a wrong clock. The variable
// UMBRA_LAB sets them at the start, and POST /lab replaces them all later.
type switches struct {
	SkewS    float64 `json:"skew_s"`
	Tamper   bool    `json:"tamper"`
	Withhold bool    `json:"withhold"`
	Boast    bool    `json:"boast"`
	Squat    bool    `json:"squat"`
	Discard  bool    `json:"discard"`
}

func (s *switches) read(from io.Reader) error {
	decoder := json.NewDecoder(from)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(s); err != nil && err != io.EOF {
		return fmt.Errorf("lab switches: %w", err)
	}
	peer.SetSkew(time.Duration(s.SkewS * float64(time.Second)))
	return nil
}

func (s *switches) startSwitches() error { return s.read(strings.NewReader(os.Getenv("UMBRA_LAB"))) }

func (d *Daemon) serveSwitches() {
	d.throw(d.switches)
	d.Web.HandleFunc("POST /lab", func(w http.ResponseWriter, r *http.Request) {
		var s switches
		if err := s.read(http.MaxBytesReader(w, r.Body, 1<<10)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		d.throw(s)
	})
}

func (d *Daemon) throw(s switches) {
	d.Peer.Misbehave(misbehave.Switches{Tamper: s.Tamper, Withhold: s.Withhold, Boast: s.Boast, Squat: s.Squat})
	if keeper, ok := d.Archive.(*archive.Peer); ok {
		keeper.Misbehave(s.Discard, s.Tamper)
	}
}
