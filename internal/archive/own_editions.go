package archive

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/registrar"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
)

// A withdrawal must know which files are in editions, whichever keepers are off. So the origin has a copy of
// each edition's file in editionsFolder, under its hash. It looks for those that it lacks every editionTicks.
const editionsFolder, editionTicks = "editions", 10

func editionPath(id edition.ID) string { return editionsFolder + "/" + id.String() }

// keepEdition copies an edition's file to the origin's disk. If that fails, keepers still have it.
func keepEdition(fsys disk.FS, id edition.ID, file []byte) {
	disk.Folder(fsys, editionsFolder)
	disk.WriteFile(fsys, editionPath(id), file)
}

// readEdition is edition.Read at the origin. It needs keepers only if its own copy is missing or damaged.
func readEdition(ctx context.Context, fsys disk.FS, fetcher *client.Fetcher, it catalogue.Item) (*edition.Edition, error) {
	if file, err := disk.ReadFile(fsys, editionPath(it.Hash), edition.MaxBytes); err == nil {
		if e, err := edition.Open(file); err == nil && e.ID == it.Hash {
			return e, nil
		}
	}
	e, err := edition.Read(ctx, fetcher, it)
	if err == nil {
		keepEdition(fsys, e.ID, e.File)
	}
	return e, err
}

// collectEditions fetches the editions of the other origin, of an earlier umbra and of a lost disk.
func collectEditions(ctx context.Context, r *registrar.Registrar) {
	fetcher, done := ownSource(r.Node, nil).Fetcher, map[edition.ID]bool{}
	matcher, _ := catalogue.Filter{Telescope: edition.Folder}.Matcher()
	for wait.For(ctx, editionTicks*r.Tick) {
		var sought []catalogue.Item
		// After an error, the next round finds the rest.
		_ = r.Catalogue.Search(nil, matcher, func(_ catalogue.Signed, items []catalogue.Item) bool {
			for _, it := range items {
				if edition.MayBe(it) && !done[it.Hash] {
					sought = append(sought, it)
				}
			}
			return true
		})
		for _, it := range sought {
			_, err := readEdition(ctx, r.FS, fetcher, it)
			done[it.Hash] = err == nil || errors.Is(err, edition.ErrInvalid)
		}
	}
}
