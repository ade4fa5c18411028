package tree

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
)

// PairStatus describes a broadcast's two origins, as one of them sees it.
type PairStatus struct {
	Acting, Backup bool // this one acts; it was started as the backup
	HasSource      bool
	Takeovers      int
	// InStep says that the origin which stands by finds the acting one's chunks in its own source, and dates them alike.
	InStep bool
	// Other is nil until the other origin has been heard.
	Other *OtherOrigin
}

// OtherOrigin is what the other origin last said.
type OtherOrigin struct {
	Addr      netip.AddrPort
	OwnAddr   netip.AddrPort // this origin's, given where that one sees it
	Present   bool
	Silence   time.Duration // since its last beacon
	Acting    bool
	HasSource bool
	Upload    unit.Rate
	LinksBoth bool // its link names this origin too
}
