package registrar

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"umbra/internal/archive/placement"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/tree/decision"
)

// Three addresses can be one person's, and nothing shows that. So the operator may name keepers that it trusts.
// An item is then archived only once one of those is among the three hosts that its entry binds.
// Which they are is a decision, so an origin that names none has them from the other or from the keepers. No takeover or replacement ends that protection.

// The file is inheritedMagic, then a list of keys in CBOR.
const (
	inheritedFile     = "trusted-keepers"
	inheritedMagic    = "UMBY\x00\x00\x00\x01" // and the format's version
	maxInheritedBytes = 16 << 10
)

// inherited is the other origin's trusted keepers, as last heard. They count while no decision is known. The zero value is ready for use.
type inherited struct {
	keys  atomic.Pointer[[]identity.Key]
	saved []identity.Key // only for load and save, which take turns
}

// take passes over a report that names none, since that origin may have lost them with its disk.
func (i *inherited) take(reported []identity.Key) {
	if len(reported) > 0 {
		i.keys.Store(&reported)
	}
}

func (i *inherited) load(fsys disk.FS) error {
	data, err := disk.ReadFile(fsys, inheritedFile, maxInheritedBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var keys []identity.Key
	if err == nil {
		err = codec.DecodeFile(data, inheritedMagic, &keys)
	}
	if err == nil {
		i.keys.Store(&keys)
		i.saved = keys
	}
	return err
}

// save writes the file if reports have changed it.
func (i *inherited) save(fsys disk.FS) {
	keys := i.keys.Load()
	if keys != nil && !slices.Equal(*keys, i.saved) && disk.WriteFile(fsys, inheritedFile, codec.EncodeFile(inheritedMagic, *keys)) == nil {
		i.saved = *keys
	}
}

// trusted reads the catalogue itself, since an origin that has lost its disk archives as soon as that is whole.
func (r *Registrar) trusted() []identity.Key {
	if len(r.Trusted) > 0 {
		return r.Trusted
	}
	stands := r.Catalogue.Decided(decision.Trusted)
	if r.Decisions != nil {
		stands = slices.MaxFunc([]decision.Decision{stands, r.Decisions().Get(decision.Trusted)}, decision.Compare)
	}
	if inherited := r.inherited.keys.Load(); stands.Basis == 0 && inherited != nil {
		return *inherited
	}
	return decision.TrustedIn(stands.Value)
}

// NeedsTrusted reports whether each item must be on a trusted keeper.
func (r *Registrar) NeedsTrusted() bool { return len(r.trusted()) > 0 }

func (r *Registrar) trusts(k *placement.Keeper) bool { return slices.Contains(r.trusted(), k.Key) }

// TrustedKeepers returns those of the trusted keepers that are up, and that count as hosts.
func (r *Registrar) TrustedKeepers() []*placement.Keeper {
	trusted := r.trusted()
	if len(trusted) == 0 {
		return nil
	}
	present, _ := r.View(nil)
	return placement.Only(present, func(k *placement.Keeper) bool {
		return slices.Contains(trusted, k.Key) && k.Machine != r.Machine && r.Network.Counts(k.Addr)
	})
}

// hostsOf returns one keeper of each host that has acknowledged a shelf. If some keepers are trusted, it returns
// three at most, a trusted one first, so that no quorum of them lacks it.
func (r *Registrar) hostsOf(acked []*placement.Keeper) []*placement.Keeper {
	if !r.NeedsTrusted() {
		return placement.Apart(acked)
	}
	hosts := placement.Apart(slices.Concat(placement.Only(acked, r.trusts), acked))
	return hosts[:min(len(hosts), placement.Quorum)]
}

// lacksTrusted reports whether a shelf's hosts are without a trusted keeper, and need one.
func (r *Registrar) lacksTrusted(hosts []*placement.Keeper) bool {
	return r.NeedsTrusted() && !slices.ContainsFunc(hosts, r.trusts)
}

// withTrusted adds the trusted keepers that get the stream to a chunk's committee.
func (r *Registrar) withTrusted(members []*placement.Keeper) []*placement.Keeper {
	return slices.Concat(members, placement.Only(r.TrustedKeepers(), func(k *placement.Keeper) bool {
		return k.Viewing && !slices.ContainsFunc(members, func(member *placement.Keeper) bool { return member.Key == k.Key })
	}))
}
