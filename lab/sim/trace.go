package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/lab/check"
)

func (p *process) trace(format string, args ...any) {
	if t, now := p.host.sim.Trace, p.host.now; now >= t.From && now <= t.To {
		fmt.Fprintf(t.Out, "%9.4f "+format+"\n", append([]any{now.Seconds()}, args...)...)
	}
}

// tracePacket names the other end by the newest process on its host.
func (p *process) tracePacket(direction string, packet *wire.Packet) {
	other := packet.Addr.String()
	if far, ok := p.host.hostAt(packet.Addr); ok {
		other = fmt.Sprint("p", p.host.sim.hostSpecs[far].newest)
	}
	if packet.Picture == chunk.Small {
		direction = "SMALL " + direction
	}
	if d := packet.Data; packet.Msg == nil {
		p.trace("%s %s #%d Data %v [%d+%d of %d] head %v", direction, other, packet.Num, d.Pos, d.First, d.Count, d.Total, d.Head)
		return
	}
	p.trace("%s %s #%d %s %s", direction, other, packet.Num, strings.TrimPrefix(fmt.Sprintf("%T", packet.Msg), "*wire."), brief(packet.Msg))
}

// brief writes a value's fields, less those that are zero or mere key material.
func brief(v any) string {
	text, _ := json.Marshal(v)
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	var fields any
	if err := decoder.Decode(&fields); err != nil {
		return fmt.Sprintf("%+v", v)
	}
	prune(fields)
	return strings.NewReplacer("map[", "{", "[", "{", "]", "}", "ID:10000000", "ID:").Replace(fmt.Sprint(fields))
}

func prune(v any) (empty bool) {
	switch v := v.(type) {
	case map[string]any:
		for key, field := range v {
			if prune(field) || key == "Sig" || key == "Handshake" || key == "Newest" {
				delete(v, key)
			}
		}
		return len(v) == 0
	case []any:
		for _, item := range v {
			prune(item)
		}
		return len(v) == 0
	}
	return v == nil || v == false || v == "" || v == json.Number("0")
}

func (p *process) traceObservation(o check.Observation) {
	picture := ""
	if o.Picture == chunk.Small {
		picture = "SMALL "
	}
	switch o.Kind {
	case check.SawState:
		p.trace("%sSTATE %s", picture, o.State)
	case check.SawViolation:
		p.trace("BREACH %s: %s", o.Rule, o.State)
	case check.SawGap:
		p.trace("%sGAP %d to %d", picture, o.Seq, o.To)
	case check.SawChunk:
		lag := p.host.now - check.Due(o.Index)
		p.trace("%sPLAY %d, the source's chunk %d, lag %.3f s", picture, o.Seq, o.Index, lag.Seconds())
	}
}

type traceLog struct{ *process }

func (t traceLog) Write(line []byte) (int, error) {
	t.trace("ARCHIVE %s", bytes.TrimSpace(line))
	return len(line), nil
}
