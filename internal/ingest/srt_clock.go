package ingest

// SRT's timestamps wrap every 71.6 minutes. The library notices that only in data packets from within half a minute of the wrap,
// so it misses one that falls into a pause, and takes all later packets to be that much too late.
// A caller sends control packets throughout, and at each the wraps are counted anew from the time that has passed.
// The library has no setting for that. TestSRTGoesOnAfterAPauseAcrossTheWrapOfItsClock guards this across upgrades.

import (
	"reflect"
	"time"

	srt "github.com/datarhei/gosrt"
)

const (
	// controlTopics begins the topics that the library logs for control packets, in the goroutine that also dates the data packets.
	controlTopics = "control:recv:"

	// These are in microseconds. For wrapMargin on either side of a wrap, the library takes small timestamps to be from after it.
	srtWrap    = 1 << 32
	wrapMargin = 30_000_000
)

// srtClock points into a connection's state.
type srtClock struct {
	start             *time.Time
	known, nearWrap   *bool
	peerOffset, drift *int64
	wrapped           *uint64
}

// clockOf returns nil if the library has changed.
func clockOf(conn srt.Conn) *srtClock {
	c := &srtClock{
		start: privateField[time.Time](conn, "start"), known: privateField[bool](conn, "havePeerOffset"), nearWrap: privateField[bool](conn, "tsbpdWrapPeriod"),
		peerOffset: privateField[int64](conn, "tsbpdPeerOffset"), drift: privateField[int64](conn, "tsbpdDrift"), wrapped: privateField[uint64](conn, "tsbpdTimeBaseOffset"),
	}
	if c.start == nil || c.known == nil || c.nearWrap == nil || c.peerOffset == nil || c.drift == nil || c.wrapped == nil {
		return nil
	}
	return c
}

// countWraps does what a data packet would if it came now.
func (c *srtClock) countWraps() {
	if c == nil || !*c.known {
		return
	}
	now := time.Since(*c.start).Microseconds() - *c.peerOffset - *c.drift
	wrapped := max(0, now-wrapMargin) / srtWrap * srtWrap
	*c.wrapped, *c.nearWrap = uint64(wrapped), now-wrapped > srtWrap-wrapMargin
}

// privateField returns a field of the struct that a value of the library points to, or nil if it has none of that name and type.
func privateField[T any](of any, name string) *T {
	field := reflect.Indirect(reflect.ValueOf(of)).FieldByName(name)
	if !field.CanAddr() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}
