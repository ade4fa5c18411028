package rpc

import (
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
)

// MaxDebts is the most runs of senders and stations that an origin remembers.
const MaxDebts = 1024

var (
	// ReportAdding tells the origin how many files a station has yet to add. The reply is nil until somebody tries to close the archive.
	ReportAdding = Method[AddingReport, *LookRequest]{100, smallMessage, smallMessage, 8, shortTimeout, 0}
	// ShareDebts gives the other origin the debts that are not settled. The reply has its own such debts, and its word on those given.
	ShareDebts = Method[[]Debt, []Debt]{101, MaxDebts * smallMessage, MaxDebts * smallMessage, 2, shortTimeout, 0}
	// AskToLook has the other origin give a request to the watches that it runs itself.
	AskToLook = Method[LookRequest, None]{108, smallMessage, smallMessage, 2, shortTimeout, 0}
)

// LookRequest asks a station to examine all of its files afresh.
type LookRequest struct {
	_ struct{} `cbor:",toarray"`
	// Number is drawn for each request, and is not zero. The station gives it back as Debt.End.
	Number unit.Instant
}

// AddingReport is the request of ReportAdding. The grant gives the debt's telescope.
type AddingReport struct {
	_     struct{} `cbor:",toarray"`
	Grant catalogue.Grant
	Debt  Debt
}

// Debt is what one run of `umbra send` or `umbra archive add` last said that it has yet to get into the archive.
type Debt struct {
	_         struct{} `cbor:",toarray"`
	Station   bool     // otherwise it is a sender
	Telescope string
	Run       uint64
	// Folder is the same for the runs that take up each other's work, or zero.
	Folder uint64
	// Serial rises with each word of the run.
	Serial int64
	// Left counts a station's files, or a sender's seconds.
	Left  int64
	State DebtState
	// InTouch says that the origin which passes the debt on is hearing from that run.
	InTouch bool
	// End is the version of the last end or reopening that was known when a sender's word was taken.
	// In a station's word it is the number of the LookRequest which that word answers.
	End unit.Instant
}

// DebtState says whether a run may come to owe more than it has said. Of two words with one serial, the higher state stands.
type DebtState uint8

const (
	// Running may be recording or finding more.
	Running DebtState = iota
	// Stopped has exited, and has left something.
	Stopped
	// OffAir is a sender that has nothing left from before the show's end. That says nothing of a later end, or of a reopening.
	OffAir
	// GivenUp is no longer waited for, by the operator's decision.
	GivenUp
	// Settled owes nothing: it has finished, or a later run has taken up its work.
	Settled
)
