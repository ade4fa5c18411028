package origin

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	"umbra/internal/app/shrinker"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// maxPostedSmall bounds a small chunk of POST /source, which waits in memory for its full one. It is 4 s at 2 Mbps.
const maxPostedSmall = 1_000_000

var errSmallTooLarge = fmt.Errorf("a small chunk may have at most %d bytes", maxPostedSmall)

func (o *origin) newShrinker() *shrinker.Shrinker {
	return shrinker.New(shrinker.Config{
		Asked: o.cfg.Small, Upload: o.cfg.Upload, Full: o.director.Rate, Health: o.Health,
		Offer: func(rate unit.Rate) { o.Peer.SetSmallRate(rate) },
		Send: func(h chunk.Header, data []byte) {
			o.Peer.AddSmall(h, data)
			o.keep.Small(h, data)
		},
	})
}

// postedSmall is a small chunk of POST /source, which belongs to the next full one. The zero value is none.
type postedSmall struct {
	data []byte
	full hash.Hash
}

func readPostedSmall(in io.Reader, size int) (postedSmall, error) {
	if size > maxPostedSmall {
		return postedSmall{}, errSmallTooLarge
	}
	data, err := io.ReadAll(in)
	return postedSmall{data, sha256.New()}, err
}

// follow takes the full chunk's bytes before they are signed.
func (p *postedSmall) follow(to *shrinker.Shrinker, part []byte, last bool) {
	if len(p.data) == 0 {
		return
	}
	p.full.Write(part)
	if last {
		to.Supply([sha256.Size]byte(p.full.Sum(nil)), p.data)
		*p = postedSmall{}
	}
}
