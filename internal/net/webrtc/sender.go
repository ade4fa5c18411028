package webrtc

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// partBytes is the most of a message that fits one packet on any path.
	partBytes = (leastMTU - headerBytes - channelPrefix - recordTagSize) &^ 3
	// The window is counted in parts. leastWindow is a floor under it, since not every loss means a full line. At a round
	// trip of 200 ms it gives 1 Mbps, so three keepers carry the stream. The keeper's upload limit still paces it.
	leastWindow, mostWindow = 21, 450
	// mostParts bounds what a receiver can make the sender hold by never acknowledging one part.
	mostParts = 2 * mostWindow
	// keptAfterLoss is the share of the window that a loss leaves, as in CUBIC.
	keptAfterLoss = 0.7
	// trainParts leave together. While more are waiting, the sender waits until the window has room for half as many.
	trainParts = 16
	// A part is lost once one has been acknowledged that left reordering later.
	reordering = 3
	// With no news for the timeout, all that is under way is lost. A browser may hold an acknowledgement back for ackDelay.
	firstTimeout, mostTimeout = time.Second, 4 * time.Second
	ackDelay                  = 200 * time.Millisecond
	// A pause between trains is not worth a timer unless it is this long.
	leastPause = time.Millisecond
)

// A part is unsent, flying, lost or arrived.
type partState uint8

const (
	unsent partState = iota
	flying
	lost
	arrived
)

// part is one data chunk.
type part struct {
	data     []byte
	room     *[streamMessage]byte // the message's, in its last part
	message  uint16
	flags    byte
	state    partState
	repeated bool
	turn     uint64 // in the order of sending, which counts repeats too
	sentAt   time.Time
}

// sender is the sending half of SCTP (RFC 9260) for one ordered stream: it repeats what is lost, and keeps to a
// congestion window and to the receiver's. It does no I/O, and is not safe for concurrent use.
type sender struct {
	parts   []part // from the first that is not acknowledged in order
	first   uint32 // its number
	message uint16
	// The counts of parts in three states. The unsent ones are the last.
	unsent, flying, lost int

	window, threshold float64
	room              int // in the receiver's window, in parts
	turn              uint64
	arrivedTurn       uint64 // the latest turn that has been acknowledged
	recoveredTurn     uint64 // losses up to this one have already cut the window

	roundTrip, variation time.Duration
	timeouts             int       // in a row
	newsAt               time.Time // of the last acknowledgement that told any, or of the first part since
	pausedUntil          time.Time
}

func newSender(first uint32) sender {
	return sender{first: first, window: leastWindow, threshold: mostWindow, room: leastWindow}
}

// hasRoom reports whether another message should be added.
func (s *sender) hasRoom() bool { return s.unsent < trainParts/2 && len(s.parts) < mostParts }

// messages has room that senders are done with. A server would otherwise spend a third of its time on garbage.
var messages = sync.Pool{New: func() any { return new([streamMessage]byte) }}

// add copies the start of some bytes as one message, and returns its size.
func (s *sender) add(bytes []byte) int {
	room := messages.Get().(*[streamMessage]byte)
	message, flags := room[:copy(room[:], bytes)], byte(firstPart)
	for data := range slices.Chunk(message, partBytes) {
		s.parts, s.unsent = append(s.parts, part{data: data, message: s.message, flags: flags}), s.unsent+1
		flags = 0
	}
	last := &s.parts[len(s.parts)-1]
	last.flags, last.room = last.flags|lastPart, room
	s.message++
	return len(message)
}

func (s *sender) timeout() time.Duration {
	timeout := firstTimeout
	if s.roundTrip != 0 {
		timeout = s.roundTrip + 4*s.variation + ackDelay
	}
	return min(timeout<<min(s.timeouts, 5), max(timeout, mostTimeout))
}

// mayLeave returns how many parts the windows let go now.
func (s *sender) mayLeave() int {
	most := min(int(s.window), max(s.room, 1)) // one part finds out when a closed window has opened
	if s.timeouts > 0 {
		most = min(most, 2)
	}
	free, waiting := most-s.flying, s.lost+s.unsent
	if s.lost == 0 && s.flying > 0 && free < min(waiting, trainParts/2) {
		return 0
	}
	return max(0, min(free, waiting))
}

// send gives emit each part that is due, and returns when to call it next at the latest. urgent marks the last before a wait.
func (s *sender) send(now time.Time, emit func(p *part, number uint32, urgent bool)) time.Duration {
	if len(s.parts) > s.unsent && now.Sub(s.newsAt) >= s.timeout() {
		s.onTimeout(now)
	}
	for count := s.mayLeave(); count > 0; count = s.mayLeave() {
		if pause := s.pausedUntil.Sub(now); pause >= leastPause {
			return pause
		}
		count = min(count, trainParts)
		// Twice the window in a round trip spreads a burst out, and does not hold slow start back.
		if s.pausedUntil.Before(now) {
			s.pausedUntil = now
		}
		s.pausedUntil = s.pausedUntil.Add(time.Duration(float64(s.roundTrip) * float64(count) / (2 * s.window)))
		s.sendTrain(now, count, emit)
	}
	if len(s.parts) == s.unsent {
		return time.Hour
	}
	return s.timeout() - now.Sub(s.newsAt)
}

func (s *sender) sendTrain(now time.Time, count int, emit func(*part, uint32, bool)) {
	if len(s.parts) == s.unsent {
		s.newsAt = now
	}
	i := 0
	if s.lost == 0 {
		i = len(s.parts) - s.unsent
	}
	for ; count > 0; i++ {
		p := &s.parts[i]
		if p.state != lost && p.state != unsent {
			continue
		}
		p.repeated = p.state == lost
		s.change(p, flying)
		s.turn++
		p.turn, p.sentAt = s.turn, now
		count--
		emit(p, s.first+uint32(i), count == 0)
	}
}

func (s *sender) change(p *part, to partState) {
	counts := [...]*int{unsent: &s.unsent, flying: &s.flying, lost: &s.lost, arrived: new(int)}
	*counts[p.state]--
	*counts[to]++
	p.state = to
}

// onTimeout also doubts what has arrived out of order, which a receiver may drop again.
func (s *sender) onTimeout(now time.Time) {
	for i := range s.parts[:len(s.parts)-s.unsent] {
		s.change(&s.parts[i], lost)
	}
	if s.timeouts == 0 {
		s.threshold = max(leastWindow, s.window*keptAfterLoss)
	}
	s.window, s.recoveredTurn, s.newsAt = leastWindow, s.turn, now
	s.timeouts++
}

// onSack takes the body of an acknowledgement, and reports whether there is now something to send, or room for more.
func (s *sender) onSack(now time.Time, sack []byte) bool {
	const gapsAt = 12
	inOrder, sent := int(int32(binary.BigEndian.Uint32(sack)+1-s.first)), len(s.parts)-s.unsent
	if inOrder < 0 || inOrder > sent { // it is old, or made up
		return false
	}
	wasFull := !s.hasRoom()
	limited, news := s.flying+s.unsent+s.lost >= int(s.window)/2, 0
	var newest *part
	acknowledge := func(parts []part) {
		for i := range parts {
			if p := &parts[i]; p.state != arrived {
				s.change(p, arrived)
				// The answer to a repeated part may be to its first sending, unless a round trip has passed.
				if news++; p.turn > s.arrivedTurn && (!p.repeated || now.Sub(p.sentAt) > s.roundTrip/2) {
					s.arrivedTurn, newest = p.turn, p
				}
			}
		}
	}
	acknowledge(s.parts[:inOrder])
	gaps := sack[gapsAt:min(len(sack), gapsAt+4*int(binary.BigEndian.Uint16(sack[8:])))]
	for done := inOrder; len(gaps) >= 4; gaps = gaps[4:] {
		from, to := max(done, inOrder+int(binary.BigEndian.Uint16(gaps))-1), min(sent, inOrder+int(binary.BigEndian.Uint16(gaps[2:])))
		if from < to {
			acknowledge(s.parts[from:to])
			done = to
		}
	}
	if newest != nil && !newest.repeated {
		s.measure(now.Sub(newest.sentAt))
	}
	for i := range inOrder {
		if room := s.parts[i].room; room != nil {
			messages.Put(room)
		}
	}
	clear(s.parts[:inOrder])
	s.parts, s.first, sent = s.parts[inOrder:], s.first+uint32(inOrder), sent-inOrder
	s.room = int(min(binary.BigEndian.Uint32(sack[4:])/partBytes, mostWindow))
	if news > 0 || inOrder > 0 {
		s.newsAt, s.timeouts = now, 0
	}
	if limited && s.arrivedTurn > s.recoveredTurn {
		s.grow(news)
	}
	if sent > s.flying+s.lost { // some have arrived out of order
		s.findLosses(now, s.parts[:sent])
	}
	return s.mayLeave() > 0 || wasFull && s.hasRoom()
}

func (s *sender) measure(sample time.Duration) {
	if s.roundTrip == 0 {
		s.roundTrip, s.variation = max(sample, 1), sample/2
		return
	}
	s.variation += ((s.roundTrip - sample).Abs() - s.variation) / 4
	s.roundTrip += (sample - s.roundTrip) / 8
}

func (s *sender) grow(parts int) {
	step := 1.0
	if s.window >= s.threshold {
		step = 1 / s.window
	}
	s.window = min(s.window+step*float64(parts), mostWindow)
}

func (s *sender) findLosses(now time.Time, sent []part) {
	for i := range sent {
		p := &sent[i]
		// At the end of an answer, too few may follow to count.
		overdue := s.unsent == 0 && s.arrivedTurn == s.turn || now.Sub(p.sentAt) > s.roundTrip*5/4+leastPause
		if p.state != flying || p.turn >= s.arrivedTurn || p.turn+reordering > s.arrivedTurn && !overdue {
			continue
		}
		if s.change(p, lost); p.turn > s.recoveredTurn {
			s.window = max(leastWindow, s.window*keptAfterLoss)
			s.threshold, s.recoveredTurn = s.window, s.turn
		}
	}
}
