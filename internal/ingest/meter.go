package ingest

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
)

// Status describes the encoder for the console. Rates are means over the last ten chunks.
type Status struct {
	Connected bool    `json:"connected"`
	Protocol  string  `json:"protocol,omitempty"` // RTMP, SRT or MPEG-TS
	From      string  `json:"from,omitempty"`
	Width     int     `json:"width"`
	Height    int     `json:"height"`
	FPS       float64 `json:"fps"`
	Mbps      float64 `json:"mbps"`
	PeakMbps  float64 `json:"peak_mbps"` // of one chunk
	KeyframeS float64 `json:"keyframe_s"`
	Audio     string  `json:"audio"`  // empty if there is none
	Chunks    uint64  `json:"chunks"` // made since the origin started
}

const (
	meterWindow = 10 // chunks
	// meterSettle is how many chunks a verdict on the rate needs. An encoder's first is often large.
	meterSettle = 4

	rateTolerance = 1.1 // what the origin's byte budget sustains
	burstFactor   = 2.0 // a one-second encoder buffer keeps a chunk under 1.5 times the mean
	slowBelow     = 0.9 // of real time
	longestGOP    = media.Second * 22 / 10
	longestFrame  = media.Second / 2
)

// meter watches the chunks of one input, and raises and clears the warnings about it.
type meter struct {
	declared func() unit.Rate
	health   *inputHealth

	mu       sync.Mutex
	now      Status
	window   []measured
	noIDR    bool // the last keyframe was only a recovery point
	unbroken int  // chunks since the encoder last stalled
}

type measured struct {
	chunkFacts
	closedAt time.Time
	burst    bool // far larger than the declared rate and than those before it
}

func (m *meter) status() Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now
}

func (m *meter) begin(src source) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now.Connected, m.now.Protocol, m.now.From = true, src.protocol, src.from
	m.health.Clear(codeOffline)
	m.health.Clear(codeRefused)
}

func (m *meter) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now, m.window = Status{Chunks: m.now.Chunks}, nil
	for _, code := range []string{codeBitrate, codeBurst, codeKeyframes, codeSlow, codeFrameRate, codeSoundStopped, codeSilent} {
		m.health.Clear(code)
	}
}

func (m *meter) stalled() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unbroken = 0
	m.health.Clear(codeSlow) // the chunk that the stall cut short made it look so
	m.health.Raise(encoderStalled())
}

func (m *meter) keyframe(isIDR bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noIDR = !isIDR
}

func (m *meter) settings(s media.Settings) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var sps h264.SPS
	if sps.Unmarshal(s.SPS) == nil {
		m.now.Width, m.now.Height = sps.Width(), sps.Height()
	}
	m.now.Audio = ""
	if s.Audio != (media.Audio{}) {
		m.now.Audio = fmt.Sprintf("AAC %g kHz %s", float64(s.Audio.Rate)/1000,
			map[uint8]string{1: "mono", 2: "stereo"}[s.Audio.Channels])
	}
}

func (m *meter) chunk(facts chunkFacts) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.window = append(m.window[max(0, len(m.window)+1-meterWindow):], measured{chunkFacts: facts, closedAt: time.Now()})
	m.unbroken++

	var size int
	var length media.Ticks
	var peak float64
	for _, c := range m.window {
		size, length, peak = size+c.size, length+c.length, max(peak, c.mbps())
	}
	m.now.Chunks++
	m.now.Mbps, m.now.PeakMbps = round(mbps(size, length)), round(peak)
	m.now.FPS, m.now.KeyframeS = round(m.fps(facts.interval)), round(facts.gop.Duration().Seconds())

	declared := m.declared().InMbps()
	settled := len(m.window) >= meterSettle
	m.health.Clear(codeOffline)
	m.health.RaiseIf(settled && m.now.Mbps > declared*rateTolerance, bitrateTooHigh(m.now.Mbps, declared))
	if facts.mbps() > burstFactor*max(declared, m.medianMbps()) {
		m.window[len(m.window)-1].burst = true
		m.health.Raise(burst(facts.size, declared))
	} else if !slices.ContainsFunc(m.window, func(c measured) bool { return c.burst }) {
		m.health.Clear(codeBurst)
	}
	if m.noIDR {
		m.health.Raise(onlyRecoveryPoints())
	} else {
		m.health.RaiseIf(facts.gop > longestGOP, keyframesTooRare(m.now.KeyframeS, m.now.FPS))
	}
	m.health.RaiseIf(facts.interval > longestFrame, frameRateTooLow(m.now.FPS))
	speed := m.speed(length)
	// One stall also makes the window look slow, but faster settings would not cure it.
	m.health.RaiseIf(min(len(m.window), m.unbroken) == meterWindow && speed < slowBelow, encoderSlow(speed))
	if settled {
		m.judgeSound()
	}
}

// judgeSound warns of a sound track that is silent or has stopped. Having no track is a choice, which Status shows.
func (m *meter) judgeSound() {
	recent := m.window[len(m.window)-meterSettle:]
	hasTrack := m.now.Audio != ""
	arrives := slices.ContainsFunc(recent, func(c measured) bool { return c.sound })
	audible := slices.ContainsFunc(recent, func(c measured) bool { return c.audible })
	m.health.RaiseIf(hasTrack && !arrives, soundStopped())
	m.health.RaiseIf(arrives && !audible, onlySilence())
}

// fps is rounded to a whole number above 5, where RTMP's millisecond times blur the interval.
func (m *meter) fps(interval media.Ticks) float64 {
	fps := float64(media.Second) / float64(interval)
	if fps > 5 {
		return math.Round(fps)
	}
	return fps
}

// speed is the stream's time over the wall clock's, between the ends of the first and last chunk.
func (m *meter) speed(length media.Ticks) float64 {
	first, last := m.window[0], m.window[len(m.window)-1]
	return (length - first.length).Duration().Seconds() / last.closedAt.Sub(first.closedAt).Seconds()
}

func (m *meter) medianMbps() float64 {
	rates := make([]float64, len(m.window))
	for i, c := range m.window {
		rates[i] = c.mbps()
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}

// mbps counts a short chunk as a whole second, since it may be little more than one large frame.
func (c chunkFacts) mbps() float64 { return mbps(c.size, max(c.length, chunkLength)) }

func mbps(size int, length media.Ticks) float64 {
	return float64(size) * 8 / 1e6 * float64(media.Second) / float64(length)
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
