package archive

import (
	"errors"

	"umbra/internal/archive/catalogue"
)

// Settings returns those that the archive has. It is not open until the origin has read its disk, or some peer if that was lost.
// While it is recovering, keepers that are off may have later ones.
func (o *Origin) Settings() (settings []catalogue.Setting, recovering, open bool) {
	r := o.registrar.Load()
	if r == nil {
		return nil, false, false
	}
	if recovering = r.Recovering(); recovering && !r.Freshness.Synced() {
		return nil, true, false
	}
	return r.Catalogue.Settings(), recovering, true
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
