package client

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
)

// OnlyOnAir returns some items without the chunks from off air, which a filter still picks if it names them or their folder.
// It fails for a chunk that is named singly and is left out of the show, and for one that may be from off air and is not named singly.
func OnlyOnAir(ctx context.Context, index Searcher, items []catalogue.Item, named []string) (kept []catalogue.Item, _ error) {
	if !slices.ContainsFunc(items, catalogue.Item.IsChunk) {
		return items, nil
	}
	show, err := Select(ctx, index, catalogue.Filter{Telescope: catalogue.Stream}, nil)
	if err != nil {
		return nil, err
	}
	sure := map[string]bool{}
	for _, it := range show.Items {
		sure[it.Name] = true
	}
	for _, it := range show.Doubts.Kept {
		sure[it.Name] = false
	}
	singly := map[string]bool{}
	for _, name := range named {
		singly[strings.ToLower(strings.TrimSpace(name))] = true
	}
	for _, it := range items {
		isSure, inShow := sure[it.Name]
		switch isNamed := singly[it.Path()] || singly[hex.EncodeToString(it.Hash[:])]; {
		case !it.IsChunk() || isSure || inShow && isNamed:
			kept = append(kept, it)
		case inShow:
			return nil, fmt.Errorf("%s may be from off air, and 'umbra archive export' names all such chunks: leave them out with --from or --to, or watch them and name each", it.Path())
		case isNamed:
			return nil, fmt.Errorf("%s is taken to be from off air: leave it out", it.Path())
		}
	}
	return kept, nil
}
