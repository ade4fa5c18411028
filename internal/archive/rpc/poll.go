package rpc

import (
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// MaxPolled is the most holders that a poll asks, or that a reply names.
const MaxPolled = 32

// PollHolder asks a keeper about a shelf that the caller is about to repair.
var PollHolder = Method[store.ID, PollReply]{20, smallMessage, MaxPolled*(34+36) + smallMessage, 16, shortTimeout, 0}

// RefreshRecord sends a keeper one of its own records. It answers with its current one.
var RefreshRecord = Method[[]byte, []byte]{22, MaxRecordBytes + smallMessage, MaxRecordBytes + smallMessage, 2, shortTimeout, 0}

// PollReply is what a keeper itself says about a shelf.
type PollReply struct {
	_       struct{} `cbor:",toarray"`
	Held    bool
	Stage   uint8          // of its own work on the shelf: a placement.RepairStage
	Holders []identity.Key // the present keepers that it counts, even if it has no copy
	Halves  []HalfAt       // and those that it counts on for halves
}

// HalfAt says who has a half.
type HalfAt struct {
	_      struct{} `cbor:",toarray"`
	Keeper identity.Key
	Kind   store.HalfKind
}
