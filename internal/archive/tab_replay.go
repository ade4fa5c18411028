package archive

// A keeper serves the replay to browsers, over a reliable data channel. docs/archive-format.md gives the protocol.
// The browser trusts none of it: it compares several keepers' lists, and checks each second against the origin's signatures.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/replays"
	"umbra/internal/base/unit"
)

const (
	// tabPatience is how long a browser may take to ask, or to take an answer.
	tabPatience = 30 * time.Second
	// tabKeepers is how many keepers an answer names.
	tabKeepers = 8
	// guessedUpload stands for the upload of a keeper that does not know its own.
	guessedUpload = 10 * unit.Mbps
	// pacedBytes is how much is sent at once. On a wide line it is wideBytes, which costs less processor time.
	pacedBytes, wideBytes = 4 << 10, 16 << 10
	wideUpload            = 50 * unit.Mbps
	maxTabRequest         = 64
)

// The first byte of an answer.
const (
	tabAnswered    = 0
	tabUnavailable = 1 // another keeper may have it
	tabBusy        = 2
)

var errNoSeat = errors.New("the upload carries no more replays")

var secondBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Pacer waits until so many bytes may be sent, and returns false if they may not yet.
type Pacer func(bytes int) bool

// tab is the serving of one browser.
type tab struct {
	channel io.ReadWriteCloser
	pace    Pacer
	keepers func() []byte
	// The rest is nil at a peer that keeps nothing. It is busy for all but "keepers", and soon hangs up.
	screening *screening
	page      *replays.Page
}

// ServeTab answers one browser until it hangs up. A peer that keeps nothing only names keepers.
func (p *Peer) ServeTab(channel io.ReadWriteCloser, from netip.AddrPort, pace Pacer) {
	t := tab{channel: channel, pace: pace, keepers: func() []byte { return someOf(p.KnownKeepers()) }, screening: p.screens.Load()}
	if r := t.screening; r != nil {
		t.page = r.seats.Enter(from.Addr())
		defer t.page.Leave()
		t.keepers = func() []byte {
			free, known := r.seats.Free(time.Now())
			if !known {
				free = guessedUpload
			}
			return strconv.AppendInt(append(named(drawKeepers(r.keeper)), '\n'), int64(free), 10)
		}
	}
	t.serve()
}

// ServeTab names keepers to a browser whose page was written before there were any.
func (o *Origin) ServeTab(channel io.ReadWriteCloser, pace Pacer) {
	tab{channel: channel, pace: pace, keepers: func() []byte { return someOf(o.SomeKeepers()) }}.serve()
}

// serve answers each request in turn.
func (t tab) serve() {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	context.AfterFunc(ctx, func() { t.channel.Close() })
	late := time.AfterFunc(tabPatience/10, hangUp)
	defer late.Stop()

	requests := bufio.NewScanner(t.channel)
	requests.Buffer(nil, maxTabRequest)
	for requests.Scan() {
		if t.screening != nil {
			late.Reset(tabPatience)
		}
		kind, buffer := byte(tabAnswered), secondBuffers.Get().(*[]byte)
		head, second, err := t.answer(ctx, buffer, requests.Text())
		if errors.Is(err, errNoSeat) {
			kind, head, second = tabBusy, nil, nil
		} else if err != nil {
			kind, head, second = tabUnavailable, nil, nil
		}
		head = slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(1+len(head)+len(second))), []byte{kind}, head)
		if !t.send(ctx, head, false) || !t.send(ctx, second, true) {
			return
		}
		secondBuffers.Put(buffer)
	}
}

// answer returns an answer's body in two parts, of which the second is video.
func (t tab) answer(ctx context.Context, buffer *[]byte, request string) (head, second []byte, err error) {
	r := t.screening
	switch {
	case request == "keepers":
		return t.keepers(), nil, nil
	case r == nil:
		return nil, nil, errNoSeat
	case !replays.IsName(request):
		head, err = r.about(ctx, request)
		return head, nil, err
	}
	// The seat is taken last, so that asking for a second that is not there costs nobody theirs.
	name, picture := archived.PictureOf(request)
	item, err := r.find(ctx, name, picture)
	if err != nil {
		return nil, nil, err
	}
	if !t.page.Fits(time.Now(), picture) {
		return nil, nil, errNoSeat
	}
	if head, second, err = r.second(ctx, buffer, *item, picture); err == nil && !t.page.Take(time.Now(), picture) {
		err = errNoSeat
	}
	return head, second, err
}

// send reports whether the browser is still there.
func (t tab) send(ctx context.Context, data []byte, isVideo bool) bool {
	step := pacedBytes
	if isVideo && len(data) > 0 {
		if t.page.Sending(time.Now()); t.screening.seats.Upload() >= wideUpload {
			step = wideBytes
		}
	}
	for len(data) > 0 {
		part := data[:min(len(data), step)]
		for !t.pace(len(part)) && ctx.Err() == nil {
		}
		if _, err := t.channel.Write(part); err != nil || ctx.Err() != nil {
			return false
		}
		if data = data[len(part):]; isVideo {
			t.page.Sent(time.Now(), len(part), len(data) == 0)
			t.screening.served.Add(int64(len(part)))
		}
	}
	return true
}

// drawKeepers orders the keepers that a stranger can reach by a draw, in which each has as many lots as it has upload.
// So browsers spread over them as their lines allow.
func drawKeepers(k *keeper.Keeper) (addrs []netip.AddrPort) {
	present, _ := k.View(nil)
	open := placement.Only(present, func(other *placement.Keeper) bool { return other.Open })
	for _, other := range byUpload(open) {
		addrs = append(addrs, other.Addr)
	}
	return addrs
}

// byUpload sorts keepers by that draw.
func byUpload(keepers []*placement.Keeper) []*placement.Keeper {
	turn := make(map[*placement.Keeper]float64, len(keepers))
	for _, k := range keepers {
		turn[k] = rand.ExpFloat64() / float64(cmp.Or(replays.Known(unit.Rate(k.Spare)), guessedUpload))
	}
	slices.SortFunc(keepers, func(a, b *placement.Keeper) int { return cmp.Compare(turn[a], turn[b]) })
	return keepers
}

// someOf names some of the addresses, drawn at random.
func someOf(addrs []netip.AddrPort) []byte {
	addrs = slices.Clone(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return named(addrs)
}

// named returns the first tabKeepers of the addresses, with spaces between them.
func named(addrs []netip.AddrPort) []byte {
	var some []string
	for _, addr := range addrs[:min(len(addrs), tabKeepers)] {
		some = append(some, addr.String())
	}
	return []byte(strings.Join(some, " "))
}
