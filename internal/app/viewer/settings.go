package viewer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
)

const (
	settingsFile = "settings.json"
	// leastUpload is what reports and requests for repairs need.
	leastUpload = 100 * unit.Kbps
	leastKeep   = 1e6
)

type settings struct {
	now atomic.Pointer[choices] // in effect

	changing sync.Mutex // held across a write, which /status never waits for
	saved    savedSettings
	unsaved  bool // the disk has something else than saved
}

func (s *settings) read() choices { return *s.now.Load() }

// ParseMaxUpload reads an upload limit. Nothing, or "none", is no limit and gives zero.
func ParseMaxUpload(text string) (unit.Rate, error) {
	if text = strings.TrimSpace(text); text == "" || strings.EqualFold(text, "none") {
		return 0, nil
	}
	rate, err := quantity.Rate(text)
	if err == nil && rate < leastUpload {
		return 0, fmt.Errorf("watching alone needs an upload of %vMbps: give that to relay nothing, or \"none\" for no limit", leastUpload.InMbps())
	}
	return rate, err
}

// ParseKeep reads how much disk is pledged. Zero is none.
func ParseKeep(text string) (int64, error) {
	size, err := quantity.Size(text)
	if err == nil && size != 0 && size < leastKeep {
		return 0, errors.New("a keeper needs at least 1MB")
	}
	return size, err
}

func (v *viewer) loadSettings() error {
	s := &v.settings
	needsSave, err := v.Dir.LoadMirrored(settingsFile, &s.saved)
	if errors.Is(err, datadir.ErrDamaged) {
		s.saved = replaceLostSettings(v.cfg, archive.Bytes(v.Dir.Path))
	} else if err != nil {
		return err
	}
	before := s.saved
	now := s.saved.start(v.cfg)
	if v.cfg.Headless && !v.cfg.Relay && now.Keep == 0 && !now.Retiring {
		return errors.New("a keeper needs --keep SIZE, the most disk that it may use")
	}
	if v.cfg.Keep == nil && now.Keep > 0 && !now.Retiring {
		v.Log.Info("keeping with the last pledge", "bytes", now.Keep, "advice", "To change it, give --keep or use the page.")
	}
	s.now.Store(&now)
	// A viewer that keeps nothing and has never used the page has nothing to save.
	s.unsaved = needsSave || s.saved != before && (now.Keep > 0 || now.MonthlyCap > 0 || before != savedSettings{})
	v.warnOfLostSettings()
	// The first write is a task too, so that joining does not wait for the disk.
	v.Go(func(ctx context.Context) error {
		for ok := true; ok; ok = wait.For(ctx, retrySave) {
			s.changing.Lock()
			v.saveSettings() // a failure raises a warning
			s.changing.Unlock()
		}
		return nil
	})
	return nil
}

func (v *viewer) warnOfLostSettings() {
	v.Health.RaiseIf(v.settings.saved.UploadLost, health.Warning{
		Code: "upload-limit-lost", Severity: health.Degraded,
		Text:   fmt.Sprintf("The saved settings were damaged, so the upload limit is not known. For now it is %v Mbps.", v.settings.read().MaxUpload.InMbps()),
		Advice: "Set or lift the upload limit again on this page.",
	})
	v.Health.RaiseIf(v.settings.saved.KeepLost, health.Warning{
		Code: "pledge-lost", Severity: health.Degraded,
		Text:   "The saved settings were damaged, so it is not known how much disk was lent, or whether this keeper had retired. It keeps all that it holds.",
		Advice: "Lend disk or retire again on this page.",
	})
}

// saveSettings writes what is unsaved. The caller holds changing.
func (v *viewer) saveSettings() error {
	s := &v.settings
	if !s.unsaved {
		return nil
	}
	err := v.Dir.SaveMirrored(settingsFile, s.saved)
	s.unsaved = err != nil
	v.Health.RaiseIf(s.unsaved, health.Warning{
		Code: "settings-not-saved", Severity: health.Degraded,
		Text:   fmt.Sprintf("The settings are in effect, but a restart would lose them, because they cannot be saved: %v.", err),
		Advice: "Check that the data folder's drive is mounted, writable and not full. umbra keeps trying.",
	})
	return err
}

// change records a choice and has act carry it out. It takes effect even if
// the disk is full, which is when a limit is wanted most, and the error says so.
func (v *viewer) change(c choice, act func()) error {
	s := &v.settings
	s.changing.Lock()
	defer s.changing.Unlock()
	now := s.read()
	c(&now, &s.saved)
	s.now.Store(&now)
	s.unsaved = true
	act()
	v.warnOfLostSettings()
	if err := v.saveSettings(); err != nil {
		return fmt.Errorf("the change is in effect, but %w, so a restart would undo it: %w", httpapi.ErrNotSaved, err)
	}
	return nil
}

func (v *viewer) setMaxUpload(body struct{ Rate *string }) error {
	if body.Rate == nil {
		return errors.New(`send {"rate":"5Mbps"}, or {"rate":"none"} for no limit`)
	}
	rate, err := ParseMaxUpload(*body.Rate)
	if err != nil {
		return err
	}
	return v.change(uploadLimit(rate), func() { v.applyUploadLimit(limitsFor(v.settings.read(), v.limiter.used.Load()).Off) })
}
