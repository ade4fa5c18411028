package rpc

import "umbra/internal/archive/catalogue"

// MaxReported is the most chunks, and the most entries, that a Report names.
const MaxReported = 64

// Confer swaps the reports of a broadcast's two origins. Only they may call it, and both answer, whichever acts.
var Confer = Method[Report, Report]{66, 16 * smallMessage, 16 * smallMessage, 4, shortTimeout, 0}

// Report is what an origin knows of the archive that no keeper can tell the other origin.
type Report struct {
	_   struct{} `cbor:",toarray"`
	Run catalogue.RunID
	// Recovering says that it began on an empty disk, and may still lack a revocation.
	Recovering bool
	// These count the chunks that it signed and has not archived.
	Waiting, Lost, Dropped int64
	// FewWaiting names the waiting chunks, if they are few.
	FewWaiting []string
	// Unannounced are entries that it has signed, and whose items it does not count as archived.
	Unannounced []catalogue.Position
}
