package socket

import (
	"errors"
	"slices"
)

// isDatagramLoss reports whether a send failed for a reason that may pass, such as a
// full queue or a route that is gone while Wi-Fi reconnects. QUIC ends a connection at
// any error, so these are treated as lost datagrams, and its own timeout decides.
func isDatagramLoss(err error) bool {
	return slices.ContainsFunc(passingSendErrors, func(passing error) bool { return errors.Is(err, passing) })
}
