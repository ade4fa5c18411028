package upload

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/placement"
)

// An origin may want each shelf on one of the keepers that its operator trusts. It names them when it refuses an entry.

var errNoTrusted = errors.New("none of the keepers that the organiser trusts has taken it")

// oneTrusted returns a trusted keeper, if the origin has named any, so that later shelves need no second upload.
func (d *Depositor) oneTrusted() []*placement.Keeper {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.trusted[:min(len(d.trusted), 1)]
}

// placeOnTrusted puts each shelf on one of the trusted keepers, and reports whether it could.
func (d *Depositor) placeOnTrusted(ctx context.Context, pending []*PendingShelf, trusted []*placement.Keeper) bool {
	d.mu.Lock()
	d.trusted = trusted
	d.mu.Unlock()
	isTrusted := func(k *placement.Keeper) bool {
		return slices.ContainsFunc(trusted, func(t *placement.Keeper) bool { return t.Key == k.Key })
	}
	for _, l := range pending {
		if !slices.ContainsFunc(l.holders, isTrusted) {
			seeds := placement.Only(l.holders, func(k *placement.Keeper) bool { return !placement.OnHostOf(k, trusted) })
			added, err := d.Uploader.Run(ctx, Upload{Manifest: l.Manifest, Read: l.Read, Pacer: l.Pacer, Want: 1, Seeds: seeds, Candidates: trusted, Displace: true})
			if err != nil {
				return false
			}
			l.holders = append(l.holders, added...)
		}
		// Of two keepers on one host, the first is named to the origin.
		l.holders = slices.Concat(placement.Only(l.holders, isTrusted), slices.DeleteFunc(l.holders, isTrusted))
	}
	return true
}
