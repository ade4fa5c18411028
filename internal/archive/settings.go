package archive

import (
	"errors"

	"umbra/internal/archive/catalogue"
)

// Settings returns those that the archive has. It reports false while the origin may lack a later one that keepers have.
func (o *Origin) Settings() ([]catalogue.Setting, bool) {
	r := o.registrar.Load()
	if r == nil || r.Recovering() {
		return nil, false
	}
	return r.Catalogue.Settings(), true
}

// KeepSetting records one in the archive. It never blocks.
func (o *Origin) KeepSetting(s catalogue.Setting) error {
	decision, err := s.Decision()
	if err != nil {
		return err
	}
	return o.recordLater(decision)
}

func (o *Origin) recordLater(decision catalogue.File) error {
	select {
	case o.marks <- decision:
		return nil
	default:
		return errors.New("too many decisions are waiting for the archive")
	}
}
