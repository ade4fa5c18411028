package spool

// A tape can lie in several data folders, since cards can be swapped while it is recorded. Origins keep a debt for each of its parts.

import (
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// notedCards is how many of the cards that a tape has left empty fit into its note.
const notedCards = 2

// stay is a tape's time on one card.
type stay struct {
	_     struct{} `cbor:",toarray"`
	Card  uint64
	Until unit.Instant
}

// changeCard notes which card the last scan has read. owing says that the one before still has something. The caller holds mu.
func (s *Spool) changeCard(card uint64, owing, first bool) {
	n := &s.own.note
	if !first && card != n.Card {
		owing = owing || s.cfg.HasMore(n.Card)
		last := stay{Card: n.Card, Until: s.cfg.Now()}
		s.left = slices.DeleteFunc(s.left, func(p sent.Part) bool { return p.Card == card })
		s.left = append(s.left, sent.Part{Tape: s.own.id, Card: last.Card, Until: last.Until, Elsewhere: owing})
		if !owing {
			n.Emptied = bounded.Push(slices.Clone(n.Emptied), last, notedCards)
		}
	}
	n.Card = card
}

// parts returns Status.Parts. The caller holds mu.
func (s *Spool) parts() []sent.Part {
	parts := slices.Clone(s.left)
	for _, t := range s.tapes {
		if t == s.own || t.unread || !s.isOurs(t) {
			continue
		}
		parts = append(parts, sent.Part{Tape: t.id, Card: t.note.Card, Until: unit.Never})
		for _, emptied := range t.note.Emptied {
			parts = append(parts, sent.Part{Tape: t.id, Card: emptied.Card, Until: emptied.Until})
		}
	}
	return parts
}
