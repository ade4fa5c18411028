package archive

import (
	"context"
	"time"

	"umbra/internal/archive/registrar"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
)

// secretsKept is put into LostDiskFile, which is otherwise empty, once the origin's secrets are confirmed. A later restore empties it again.
const secretsKept = "secrets kept\n"

// openPoll is how often those who wait for the registrar look whether it has opened.
const openPoll = 10 * time.Millisecond

// SecretsMayBeOld reports whether an origin's data folder has only its key, or is a copy, and nobody has confirmed its secrets since.
func SecretsMayBeOld(dataDir string) bool {
	size, err := folderIn(dataDir).Size(registrar.LostDiskFile)
	return !Begun(dataDir) || Restored(dataDir) || err == nil && size == 0
}

// InformedBy reports who has given the catalogue back what a lost or restored disk lacked.
func (o *Origin) InformedBy() registrar.Informers {
	if r := o.registrar.Load(); r != nil {
		return r.InformedBy()
	}
	return registrar.Informers{}
}

// awaitOpen reports whether the registrar has opened before ctx ended.
func (o *Origin) awaitOpen(ctx context.Context) bool {
	for o.registrar.Load() == nil && wait.For(ctx, openPoll) {
	}
	return ctx.Err() == nil
}

// AwaitLastWord is the registrar's. It also waits for that to open.
func (o *Origin) AwaitLastWord(ctx context.Context, restored time.Time) bool {
	return o.awaitOpen(ctx) && o.registrar.Load().AwaitLastWord(ctx, restored)
}

// AwaitEarlierKeeper is the registrar's. It also waits for that to open.
func (o *Origin) AwaitEarlierKeeper(ctx context.Context, before time.Time) bool {
	return o.awaitOpen(ctx) && o.registrar.Load().AwaitEarlierKeeper(ctx, before)
}

// AwaitKeeperOlderThan is the registrar's. It also waits for that to open.
func (o *Origin) AwaitKeeperOlderThan(ctx context.Context, age time.Duration) bool {
	return o.awaitOpen(ctx) && o.registrar.Load().AwaitKeeperOlderThan(ctx, age)
}

// HearViewers is the registrar's. It does nothing until that has opened.
func (o *Origin) HearViewers(viewers []identity.ID) {
	if r := o.registrar.Load(); r != nil {
		r.HearViewers(viewers)
	}
}

// KnewPeers reports whether the disk knew a keeper or another origin at the start. It cannot tell until the archive is open.
func (o *Origin) KnewPeers() (knew, open bool) {
	r := o.registrar.Load()
	return r != nil && r.KnewPeers(), r != nil
}

// HeardKnownPeers reports whether enough of the peers that the disk knew have answered since the start, or it knew none.
func (o *Origin) HeardKnownPeers() bool {
	r := o.registrar.Load()
	return r != nil && r.HeardKnownPeers()
}

// KeepSecrets records that the secrets are confirmed, though the archive may still wait for its keepers.
func (o *Origin) KeepSecrets() error {
	r := o.registrar.Load()
	if r == nil {
		return errStarting
	}
	if !r.Recovering() {
		return nil
	}
	return disk.WriteFile(r.FS, registrar.LostDiskFile, []byte(secretsKept)) // if recovery ends just now, the next start repeats it
}
