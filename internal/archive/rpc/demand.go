package rpc

import "umbra/internal/archive/store"

// Invite asks a keeper to take an extra copy of a listed shelf that is in
// demand. If it agrees, it accepts a Begin however many copies there are.
var Invite = Method[store.ID, Invited]{41, tiny, tiny, 8, prompt, 0}

// Invited is the answer of a keeper that has room for the copy, or has the copy.
type Invited struct {
	_    struct{} `cbor:",toarray"`
	Held bool
}
