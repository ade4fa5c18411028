package rpc

import (
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// MaxRolled is the most holders that a roll call names.
const MaxRolled = 32

// Roll asks a keeper about a shelf that the caller is about to repair.
var Roll = Method[store.ID, Rolled]{20, tiny, MaxRolled*(34+36) + tiny, 16, prompt, 0}

// Restate shows a keeper a record of its own. It answers with what it says now.
var Restate = Method[[]byte, []byte]{22, MaxRecordBytes + tiny, MaxRecordBytes + tiny, 2, prompt, 0}

// Rolled is a holder's own word on a shelf.
type Rolled struct {
	_       struct{} `cbor:",toarray"`
	Held    bool
	Stage   uint8          // of its own work on the shelf: an agenda.Stage
	Holders []identity.Key // the present keepers that it counts, even if it has no copy
	Halves  []HalfAt       // and those that it counts on for halves
}

// HalfAt says who has a half.
type HalfAt struct {
	_      struct{} `cbor:",toarray"`
	Keeper identity.Key
	Kind   store.HalfKind
}
