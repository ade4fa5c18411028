//go:build linux

package part

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"slices"

	"umbra/lab/check"
)

const (
	// maxStretch is the most of one item that a keeper stores in one file.
	maxStretch = 64 << 20
	headSize   = 32
)

// describe hashes an item, and each stretch of it.
func describe(item io.Reader) (a Added, err error) {
	whole, in := sha256.New(), bufio.NewReader(item)
	for {
		head, err := in.Peek(headSize)
		if len(head) == 0 {
			if a.SHA256 = hex.EncodeToString(whole.Sum(nil)); err == io.EOF {
				err = nil
			}
			return a, err
		}
		s, hash := Stretch{Head: bytes.Clone(head)}, sha256.New()
		if s.Size, err = io.Copy(io.MultiWriter(whole, hash), io.LimitReader(in, maxStretch)); err != nil {
			return a, err
		}
		s.SHA256 = hex.EncodeToString(hash.Sum(nil))
		a.Size, a.Stretches = a.Size+s.Size, append(a.Stretches, s)
	}
}

func (o Finish) carryOut(p *Part) {
	var final Final
	if p.tunnel != nil {
		final.Sent, final.Received = p.tunnel.Counts()
	}
	p.tasks.Go(func() {
		final.Holders = make([][]check.HostID, len(o.Wanted))
		byShelf := map[string][]int{}
		for i, w := range o.Wanted {
			for _, shelf := range w.Shelves {
				byShelf[shelf] = append(byShelf[shelf], i)
			}
		}
		for _, pr := range p.processes() {
			if pr.KeepBytes > 0 && !pr.stopped.Load() {
				for _, i := range o.heldIn(filepath.Join(pr.disk.dir, "archive", "shelves"), byShelf) {
					final.Holders[i] = append(final.Holders[i], pr.Host)
				}
			}
		}
		p.note(final)
	})
}

// heldIn lists the wanted stretches that lie intact in a keeper's shelves. It
// looks for the source's own bytes, and trusts no index or hash of the keeper's.
func (o Finish) heldIn(dir string, byShelf map[string][]int) (held []int) {
	shelves, _ := os.ReadDir(dir) // no folder is no copies
	for _, shelf := range shelves {
		wanted := byShelf[shelf.Name()]
		if len(wanted) == 0 {
			continue
		}
		content, _ := os.ReadFile(filepath.Join(dir, shelf.Name())) // nor is an unreadable file
		for _, i := range wanted {
			if o.Wanted[i].liesIn(content) {
				held = append(held, i)
			}
		}
	}
	slices.Sort(held)
	return slices.Compact(held)
}

func (s Stretch) liesIn(content []byte) bool {
	at := bytes.Index(content, s.Head)
	if at < 0 || s.Size < 0 || int64(len(content)-at) < s.Size {
		return false
	}
	sum := sha256.Sum256(content[at:][:s.Size])
	return hex.EncodeToString(sum[:]) == s.SHA256
}
