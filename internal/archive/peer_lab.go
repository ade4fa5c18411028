//go:build lab

package archive

import "umbra/lab/misbehave"

type conduct = misbehave.Keeper

// Misbehave has a keeper throw away what it acknowledges, or alter what it serves.
func (p *Peer) Misbehave(discard, tamper bool) { p.conduct.Set(discard, tamper) }
