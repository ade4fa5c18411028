package promises

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"slices"
	"time"
)

func (w *world) recordPlayed(l *life, body io.ReadCloser) {
	defer body.Close()
	err := readPlayed(bufio.NewReader(body), func(e event, _ []byte) {
		w.write(func(now time.Duration) { e.at = now; w.note(l, e) })
		if e.Event == "chunk" {
			tell(w.played)
		}
	})
	var expected bool
	if w.write(func(time.Duration) { expected = l.to != forever }); !expected {
		w.surprised("/played of %v ended: %v", l, err)
	}
}

func readPlayed(played *bufio.Reader, use func(e event, chunk []byte)) error {
	for {
		var e event
		line, err := played.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, &e)
		}
		bytes := make([]byte, e.Size)
		if err == nil {
			_, err = io.ReadFull(played, bytes)
		}
		if err != nil {
			return err
		}
		e.sha256 = hash(bytes)
		use(e, bytes)
	}
}

func hash(bytes []byte) string {
	sum := sha256.Sum256(bytes)
	return hex.EncodeToString(sum[:])
}

// playing reports whether the peers' present processes have all played a chunk in the last 2 s.
func (w *world) playing(peers ...*peer) (all bool) {
	w.write(func(now time.Duration) {
		all = !slices.ContainsFunc(peers, func(p *peer) bool {
			return !slices.ContainsFunc(p.life.wanted().chunks(), func(e event) bool { return e.at > now-2*time.Second })
		})
	})
	return all
}

func (w *world) waitUntilPlaying(peers ...*peer) {
	w.t.Helper()
	eventually(w.t, "the viewers to play", func() bool { return w.playing(peers...) })
}
