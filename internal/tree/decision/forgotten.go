package decision

import "umbra/internal/stream/offair"

// IsTimeOffAir reports whether a decision records a time off air that is over.
func (d Decision) IsTimeOffAir() bool { return d.Key.Kind() == offAirKind }

// ForgottenOffAir returns the stretches among the log's decisions that the set lacks. A set keeps only the latest, and the log keeps all.
func (s Set) ForgottenOffAir(logged []Decision) (stretches offair.Stretches) {
	for _, d := range logged {
		if _, has := s.byKey[d.Key]; d.IsTimeOffAir() && !has {
			stretches = append(stretches, closedStretch(d))
		}
	}
	return stretches
}

// WholeLog returns a set that has forgotten none of the log's decisions. It is for readers, and may be too large to send.
func WholeLog(logged []Decision) Set { return Set{}.merge(logged, len(logged)) }
