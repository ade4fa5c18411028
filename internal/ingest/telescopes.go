package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"umbra/internal/base/health"
	"umbra/internal/stream/media"
)

const (
	// MaxTelescopes is one for each of the keys 1 to 9.
	MaxTelescopes = 9
	maxNameLength = 40
	keyBytes      = 16
)

// Telescope describes one input. The one that takes the stream key has no name.
type Telescope struct {
	Name    string `json:"name"`
	OnAir   bool   `json:"on_air"`
	Next    bool   `json:"next"`    // it goes on air at its next keyframe
	Sending bool   `json:"sending"` // its pictures come in time
	Status
	Warnings []health.Warning `json:"warnings"`
}

func (in *input) label() string {
	if in.name == "" {
		return "the main encoder"
	}
	return in.name
}

// CheckName returns a telescope's name without the spaces around it.
func CheckName(name string) (string, error) {
	name = strings.TrimSpace(name)
	if name == "" || utf8.RuneCountInString(name) > maxNameLength || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("a telescope's name is one line of 1 to %d characters", maxNameLength)
	}
	return name, nil
}

// AddTelescope lets in one more encoder, under a key of its own. A name that is there already, in any case, changes nothing.
func (in *Ingest) AddTelescope(name string) error {
	name, err := CheckName(name)
	if err != nil {
		return err
	}
	in.adding.Lock()
	defer in.adding.Unlock()
	inputs := *in.switcher.inputs.Load()
	if _, err := in.named(name); err == nil {
		return nil
	} else if len(inputs) > MaxTelescopes {
		return fmt.Errorf("an origin takes at most %d telescopes", MaxTelescopes)
	}
	added := in.newInput(name, telescopeKey(in.key(), name), in.log.With("telescope", name))
	in.switcher.inputs.Store(new(append(slices.Clip(inputs), added)))
	return nil
}

// RemoveTelescope hangs up on its encoder, and refuses its key from now on.
func (in *Ingest) RemoveTelescope(name string) error {
	in.adding.Lock()
	defer in.adding.Unlock()
	gone, err := in.named(name)
	if err != nil {
		return err
	} else if gone == in.input {
		return errors.New("say which telescope to remove")
	}
	gone.mu.Lock()
	defer gone.mu.Unlock()
	gone.removed.Store(true)
	if gone.current != nil {
		gone.dismiss()
	}
	gone.fail()
	in.switcher.inputs.Store(new(slices.DeleteFunc(slices.Clone(*in.switcher.inputs.Load()), func(i *input) bool { return i == gone })))
	return nil
}

// OrderTelescopes sets the order in which they stand in for each other. Inputs that it does not name come first.
func (in *Ingest) OrderTelescopes(names []string) {
	in.adding.Lock()
	defer in.adding.Unlock()
	place := func(i *input) int {
		return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, i.name) })
	}
	inputs := slices.SortedStableFunc(slices.Values(*in.switcher.inputs.Load()), func(a, b *input) int { return place(a) - place(b) })
	in.switcher.inputs.Store(&inputs)
}

// Cut puts a telescope on air at its next keyframe. The empty name is the encoder with the stream key.
func (in *Ingest) Cut(name string) error {
	to, err := in.named(name)
	switch {
	case err != nil:
		return err
	case !to.sending.Load():
		return fmt.Errorf("%s sends no picture", to.label())
	case in.switcher.onAir.Load() == to:
		to = nil // this takes back a cut that is still waiting
	}
	in.switcher.wanted.Store(to)
	return nil
}

// Prefer is Cut for a telescope that may have yet to connect. It holds until that one is on air, or until the next Cut.
func (in *Ingest) Prefer(name string) {
	if to, err := in.named(name); err == nil && in.Cut(name) != nil {
		in.switcher.wanted.Store(to)
	}
}

// Telescopes lists the inputs in the order in which they stand in for each other. It never waits for the Sink.
func (in *Ingest) Telescopes() (list []Telescope) {
	sw := &in.switcher
	for _, i := range *sw.inputs.Load() {
		list = append(list, Telescope{i.name, sw.onAir.Load() == i, sw.wanted.Load() == i, i.sending.Load(), i.meter.status(), i.health.own.List()})
	}
	return list
}

// OnAir returns the name of the telescope whose pictures go out, if any do.
func (in *Ingest) OnAir() string {
	if i := in.switcher.onAir.Load(); i.sending.Load() {
		return i.name
	}
	return ""
}

// Addresses returns where a telescope's encoder sends to, given the listeners' addresses. An empty one stays empty.
func (in *Ingest) Addresses(name, rtmpAddr, srtAddr string) (rtmp, srt string) {
	i, err := in.named(name)
	if err == nil && rtmpAddr != "" {
		rtmp = i.RTMPURL(rtmpAddr)
	}
	if err == nil && srtAddr != "" {
		srt = i.SRTURL(srtAddr)
	}
	return rtmp, srt
}

// Key returns a telescope's key, or nothing if there is no such telescope.
func (in *Ingest) Key(name string) string {
	i, err := in.named(name)
	if err != nil {
		return ""
	}
	return i.key()
}

// Preview returns a telescope's newest keyframe as an MP4 file.
func (in *Ingest) Preview(name string) ([]byte, error) {
	i, err := in.named(name)
	if err != nil {
		return nil, err
	}
	s, _ := i.reserve.last()
	if s.init == nil {
		return nil, fmt.Errorf("%s has sent no picture yet", i.label())
	}
	return media.Still(s.init, s.frame.Data)
}

func (in *Ingest) named(name string) (*input, error) {
	if i := in.find(func(i *input) bool { return strings.EqualFold(i.name, strings.TrimSpace(name)) }); i != nil {
		return i, nil
	}
	return nil, fmt.Errorf("there is no telescope called %q", name)
}

func (in *Ingest) find(match func(*input) bool) *input {
	inputs := *in.switcher.inputs.Load()
	if i := slices.IndexFunc(inputs, match); i >= 0 {
		return inputs[i]
	}
	return nil
}
