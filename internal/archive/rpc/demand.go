package rpc

import "umbra/internal/archive/store"

// Invite asks a keeper to take an extra copy of a listed shelf that is in
// demand. If it agrees, it accepts a Begin however many copies there are.
var Invite = Method[store.ID, InviteReply]{41, smallMessage, smallMessage, 8, shortTimeout, 0}

// InviteReply is the answer of a keeper that has room for the copy, or has the copy.
type InviteReply struct {
	_    struct{} `cbor:",toarray"`
	Held bool
}
