package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chunk"
)

// Nearby gets a second of the full picture from other viewers or servers, or returns nil. before is the one that it follows, or zero.
type Nearby func(ctx context.Context, wanted, before chunk.Moment) *chunk.Chunk

type nearbyKey struct{}

// WithNearby returns a Peer's handler whose replay turns to the keepers only for what nearby does not give.
func WithNearby(handler http.Handler, nearby Nearby) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), nearbyKey{}, nearby)))
	})
}

// loadSecond returns the bytes of the show's chunk with that index.
func loadSecond(ctx context.Context, archive httpSource, show []catalogue.Item, i int) ([]byte, error) {
	if nearby, has := ctx.Value(nearbyKey{}).(Nearby); has {
		var before chunk.Moment
		if i > 0 && chunk.Follows(show[i-1].Seq, show[i].Seq) {
			before = show[i-1].Place().Moment
		}
		if c := nearby(ctx, show[i].Place().Moment, before); c != nil {
			if data := c.Bytes(); sha256.Sum256(data) == show[i].Hash {
				return data, nil
			}
		}
	}
	var data bytes.Buffer
	err := archive.Fetcher.Copy(ctx, &data, show[i], nil)
	return data.Bytes(), err
}
