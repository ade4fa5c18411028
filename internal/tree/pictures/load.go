package pictures

import "umbra/internal/tree/local"

// Load is what a viewer feeds over the internet, in both pictures.
type Load struct {
	Children int
	// Copies is the full copies that they count for, as LimitCopies counts them.
	Copies float64
	// Behind says that they are falling behind the viewer, and Late that it trails the origin.
	Behind, Late bool
}

// Load returns the present one.
func (v *Viewer) Load() Load {
	full, behind, late := v.Full.Load()
	small, smallBehind, smallLate := 0, false, false
	if v.small != nil {
		small, smallBehind, smallLate = v.viewer.Load()
	}
	return Load{full + small, local.Copies(full, small), behind || smallBehind, late || smallLate}
}
