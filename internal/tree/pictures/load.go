package pictures

import "umbra/internal/tree/local"

// Load is what a viewer feeds over the internet, in both pictures.
type Load struct {
	Children int
	// Copies is the full copies that they count for, as LimitCopies counts them.
	Copies float64
	// Behind says that the viewer or they are falling behind.
	Behind bool
}

// Load returns the present one.
func (v *Viewer) Load() Load {
	full, behind := v.Full.Load()
	small, smallBehind := 0, false
	if v.small != nil {
		small, smallBehind = v.viewer.Load()
	}
	return Load{full + small, local.Copies(full, small), behind || smallBehind}
}
