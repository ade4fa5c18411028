package ingest

import (
	"errors"
	"net"
)

// FellSilent reports whether the encoder on air has stopped sending pictures without hanging up, as when its line fails.
// It says nothing of a sender, whose receiver knows more.
func (in *Ingest) FellSilent() bool { return in.switcher.onAir.Load().silent.Load() }

func (s source) hasOwnLine() bool { return s.protocol == "RTMP" || s.protocol == "SRT" }

// isSilence reports whether a connection was given up because nothing came.
func isSilence(err error) bool {
	op, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && (op == errNoGoodbye || op.Timeout())
}
