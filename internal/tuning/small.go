package tuning

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// LeastSmallUpload is the spare upload for which a viewer of the full picture also joins the small one's tree.
	// It feeds two children at the usual rate, so the viewer brings more room there than it takes.
	LeastSmallUpload = 800 * unit.Kbps
	// WatchingUpload is enough to receive a stream, and too little to pass it on.
	WatchingUpload = 100 * unit.Kbps
	// SmallUploadStep is the share by which the spare upload must change before the small node is told, which makes it forget any congestion.
	SmallUploadStep = 0.2
	// KeepSmallFor is how long a viewer stays in the small tree with no reason to, in case its new place in the full one does not last.
	KeepSmallFor = 5 * time.Second
	// AwaitSmallFor is the longest that the full picture waits for the small one to reach it, which is usually a second or two behind.
	AwaitSmallFor = 2500 * time.Millisecond
)
