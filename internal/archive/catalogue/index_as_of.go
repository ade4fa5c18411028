package catalogue

import (
	"crypto/sha256"
	"errors"
	"slices"

	"umbra/internal/base/codec"
)

// PageDigest stands for a page, so that a second keeper can confirm one without sending it.
type PageDigest [sha256.Size]byte

// Digest is the same for the pages that any two catalogues make of one query, if that has AsOf.
func (p Page) Digest() PageDigest { return sha256.Sum256(codec.Encode(p)) }

var errLacksEntries = errors.New("this peer's catalogue lacks some of the entries that the query is about")

// rewind makes the pager pass over the entries beyond asOf. It takes the heads and the records' positions that go with the pager's blocks.
func (p *pager) rewind(asOf, heads Heads, records []Position) error {
	if asOf.Ahead(heads) {
		return errLacksEntries
	}
	if !heads.Ahead(asOf) {
		return nil
	}
	p.asOf = &asOf
	if !slices.ContainsFunc(records, p.later) {
		return nil
	}
	p.records = Records{}
	for _, at := range records {
		if p.later(at) {
			continue
		}
		e, err := p.entry(at)
		if err != nil {
			return err
		}
		p.records.Note(e.Entry)
		delete(p.read, at)
	}
	return nil
}

// later reports whether an entry is beyond those that the page is about.
func (p *pager) later(at Position) bool {
	return p.asOf != nil && at.Index >= (*p.asOf)[at.Run] && p.extra[at] == nil
}

// known returns those of a name's rows that the page is about. A row that is both in the catalogue and in an extra entry comes once.
func (p *pager) known(name []row) []row {
	if len(name) == 1 && !p.later(name[0].at) {
		return name
	}
	name = slices.DeleteFunc(name, func(r row) bool { return p.later(r.at) })
	return slices.CompactFunc(name, func(a, b row) bool { return a.at == b.at && a.hash == b.hash })
}
