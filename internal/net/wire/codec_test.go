package wire

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/offair"
)

// filler gives every field of a message a value that the wire carries exactly.
// It goes by reflection, so that a field which a layout forgets fails the tests.
type filler struct {
	*rand.Rand
	largest bool // every option present, every list over its bound, every address IPv6 that may be
}

func (f filler) fill(v reflect.Value) {
	switch v.Interface().(type) {
	case time.Duration:
		v.SetInt(int64(1+f.IntN(16)) * int64(time.Second))
		return
	case unit.Rate:
		v.SetInt(int64(1+f.IntN(600)) * int64(unit.Mbps))
		return
	case Held:
		v.SetBytes(bytes.Repeat([]byte{byte(f.Uint32())}, MaxHeld/8))
		return
	case Way:
		v.Set(reflect.ValueOf(f.way(f.largest || f.IntN(2) == 0)))
		return
	case Contact:
		m := Contact{ID: identity.ID{Name: identity.Name(f.Uint64()), Rest: f.Uint64()}, Features: Features(f.Uint32()), Way: f.way(f.IntN(2) == 0)}
		if f.largest || f.IntN(2) == 0 {
			m.Other = new(f.way(!m.Addr.Addr().Is6()))
		}
		v.Set(reflect.ValueOf(m))
		return
	case netip.AddrPort:
		addrs := []string{"[2001:db8::1]:65535", "203.0.113.9:1"}
		if i := f.IntN(3); f.largest {
			v.Set(reflect.ValueOf(netip.MustParseAddrPort(addrs[0])))
		} else if i < len(addrs) {
			v.Set(reflect.ValueOf(netip.MustParseAddrPort(addrs[i])))
		}
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				f.fill(field)
			}
		}
		if m, ok := v.Addr().Interface().(*SignedBulletin); ok {
			f.mend(m)
		}
		if m, ok := v.Addr().Interface().(*Bulletin); ok {
			m.Tight, m.Needy, m.Delay = m.Tight&AllClasses, m.Needy&AllClasses, time.Duration(f.IntN(64))*DelayStep
		}
		if m, ok := v.Addr().Interface().(*Picture); ok {
			m.Unaccounted %= MostUnaccounted + 1
		}
	case reflect.Pointer:
		if f.largest || f.IntN(3) > 0 {
			v.Set(reflect.New(v.Type().Elem()))
			f.fill(v.Elem())
		}
	case reflect.Slice:
		if n := f.IntN(3); f.largest {
			v.Set(reflect.MakeSlice(v.Type(), 255, 255))
		} else if n > 0 {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case reflect.Bool:
		v.SetBool(f.IntN(2) == 0)
	case reflect.Int64:
		v.SetInt(f.Int64())
	case reflect.Uint32:
		v.SetUint(f.Uint64N(MaxCount + 1)) // the bound of a count
	default:
		v.SetUint(f.Uint64() >> (64 - v.Type().Bits()))
	}
}

// mend makes a bulletin one that an origin could sign. Kept is sent only with the small picture, in the place of a keeper.
func (f filler) mend(m *SignedBulletin) {
	if m.Pair != nil && m.Pair.Refused != nil {
		r := m.Pair.Refused
		r.Assumed, r.EndClock, r.Heard = false, 0, false // only the archive needs those
	}
	m.Small = m.Small || f.largest
	if m.Small {
		m.Keepers = m.Keepers[:min(len(m.Keepers), (&SignedBulletin{Small: true}).KeeperRoom())]
	} else {
		m.Kept = Kept{}
	}
}

func (f filler) way(ipv6 bool) Way {
	host := netip.MustParseAddr("203.0.113.9")
	if ipv6 {
		host = netip.MustParseAddr("2001:db8::1")
	}
	w := Way{Addr: netip.AddrPortFrom(host, uint16(f.Uint32())), Reach: Reach(f.Uint32())}
	if f.largest || f.IntN(2) == 0 {
		w.Via = netip.AddrPortFrom(host.Next(), uint16(f.Uint32()))
	}
	return w
}

func (f filler) packet(k kind) *Packet {
	p := &Packet{Msg: makers[k](), Local: 7, Remote: 9}
	f.fill(reflect.ValueOf(p.Msg).Elem())
	switch m := p.Msg.(type) { // some fields decide which others are sent
	case *Ask:
		m.Version, m.Purpose, m.Late, m.Needy = Version, m.Purpose%ToBeCounted, false, 0
		for i := range m.Batches {
			m.Batches[i].Devices, m.Batches[i].Gateways, m.Batches[i].Retold, m.Batches[i].Given = Devices{}, 0, 0, Given{}
			m.Batches[i].Came, m.Batches[i].Hollow = 0, 0
		}
	case *Welcome:
		m.Small |= 1
		if m.Verdict |= 1; !m.TellsEnd() {
			m.End = nil
		}
	case *AskNotes:
		m.Count %= MaxNotesPart + 1
	}
	if p.Sealed() {
		p.Num, p.Sent = f.Uint32N(1<<16), f.Uint32N(1<<16)*SentStep
	}
	return p
}

func newFiller(seed uint64, largest bool) filler {
	return filler{rand.New(rand.NewPCG(seed, 0)), largest}
}

var kinds = slices.Sorted(maps.Keys(makers))

// payload is what Size says that UDP carries.
func payload(p *Packet) int { return p.Size() - IPOverhead }

func encodedSize(p *Packet) int {
	if p.Sealed() {
		return len(p.Append(nil)) + TagSize
	}
	return len(p.Append(nil))
}

func TestEveryFieldOfEveryMessageTravels(t *testing.T) {
	for _, k := range kinds {
		for seed := range uint64(50) {
			sent := newFiller(seed, false).packet(k)
			datagram := sent.Append(nil)
			want := Packet{Msg: sent.Msg, Num: sent.Num, Sent: sent.Sent}
			if sent.Sealed() {
				want.Local = sent.Remote
			} else if k == kindDial || k == kindAccept {
				want.Local, want.Remote = sent.Remote, sent.Local
			}
			var got Packet
			if err := got.Decode(datagram); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%T: %v\nsent %+v\n got %+v", sent.Msg, err, sent.Msg, got.Msg)
			}
			if encodedSize(sent) != payload(sent) || Classify(datagram[0]) != Control {
				t.Fatalf("%T takes %d bytes, is charged %d, and starts with %#x", sent.Msg, encodedSize(sent), payload(sent), datagram[0])
			}
			if err := got.Decode(append(datagram, 1, 2, 3)); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%T with a later version's field: %v, %+v", sent.Msg, err, got.Msg)
			}
		}
	}
}

// largest is a message of a kind, as large as a sender can make it.
func largest(k kind) *Packet {
	p := newFiller(1, true).packet(k)
	switch m := p.Msg.(type) {
	case *Report:
		free := m.Summary.Free
		m.Summary.Free = nil
		m.Summary.Trim()
		m.Summary.Free = free[:max(0, m.Summary.FreeRoom())/free[0].Size()]
	case *Reply:
		m.Offers = nil           // it has a beat or offers, and the beat is the larger
		m.Heartbeat.Ticket = nil // only a child that has settled gets one
		m.Heartbeat.Bulletin.Pair.Refused = nil
	case *Heartbeat:
		m.Bulletin.Pair.Refused = nil // TestRefusedChunksMakeABulletinNoLarger
	}
	return p
}

func TestRefusedChunksMakeABulletinNoLarger(t *testing.T) {
	m := largest(kindHeartbeat).Msg.(*Heartbeat).Bulletin
	without := len(m.Signed())
	m.Pair.Refused = new(offair.Missed)
	m.Keepers = m.Keepers[:m.KeeperRoom()]
	if with := len(m.Signed()); with > without {
		t.Errorf("it grows from %d to %d bytes", without, with)
	}
}

func TestTheLargestMessagesFitADatagram(t *testing.T) {
	for _, k := range kinds {
		if p := largest(k); payload(p) > MaxDatagram && k != kindSizeTest {
			t.Errorf("%T takes %d bytes", p.Msg, payload(p))
		}
	}
	if free := largest(kindReport).Msg.(*Report).Summary.Free; len(free) < 2 {
		t.Errorf("the largest summary has room for only %d free slots", len(free))
	}
}

func TestNoAnswerToAStrangerIsLargerThanTheQuestion(t *testing.T) {
	for question, answers := range map[kind][]kind{kindAsk: {kindWelcome, kindOutdated}, kindLineClaim: {kindLineVerdict}, kindDial: {kindAccept}, kindIntroduce: {kindPunch}, kindStalled: {kindRally}, kindRoster: {kindRoster}} {
		for _, k := range answers {
			smallest := &Packet{Msg: makers[question]()}
			if k == kindWelcome {
				smallest.Msg = &Ask{Version: Version}
			}
			if k == kindRoster {
				smallest.Msg = &Roster{Slots: 1}
			}
			if answer := largest(k); answer.Size() > smallest.Size() {
				t.Errorf("%T takes %d bytes, and %T only %d", answer.Msg, answer.Size(), smallest.Msg, smallest.Size())
			}
		}
	}
}

func TestTheSignatureOverTheTimeCoversEveryField(t *testing.T) {
	whole := newFiller(1, true).packet(kindStamp).Msg.(*Stamp).Time
	for field := range reflect.TypeFor[SignedTime]().Fields() {
		altered := whole
		reflect.ValueOf(&altered).Elem().FieldByIndex(field.Index).SetZero()
		if covered := !bytes.Equal(altered.Signed(), whole.Signed()); covered == (field.Name == "Signature") {
			t.Errorf("%s: covered is %v", field.Name, covered)
		}
	}
}

func TestValuesOutOfRangeSaturate(t *testing.T) {
	var got Packet
	sent := Packet{Msg: &Attach{Rank: Rank{Upload: 1e6 * unit.Mbps, Age: 1000 * time.Hour, Hop: -time.Second}}}
	want := Rank{Upload: (1<<24 - 1) * 10 * unit.Kbps, Age: 65535 * time.Second}
	if err := got.Decode(sent.Append(nil)); err != nil || got.Msg.(*Attach).Rank != want {
		t.Errorf("got %+v, %v", got.Msg, err)
	}
}

func train(size int) *Packet {
	slice := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(slice)
	p := &Packet{Remote: 9, Num: 100, Data: DataOf(1<<33, slice, size%2 == 1)}
	p.Data.Head = p.Data.Pos - 5
	return p
}

func TestATrainIsItsDatagrams(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := train(rapid.IntRange(1, MaxFragments*FragmentSize).Draw(t, "size"))
		var slice []byte
		size := 0
		for i := range sent.Datagrams() {
			one := sent.Cut(i, 1)
			one.Data.Of = nil // it does not travel
			datagram := one.Append(nil)
			var got Packet
			if err := got.Decode(datagram); err != nil || !reflect.DeepEqual(got.Data, one.Data) || got.Num != sent.Num+uint32(i) {
				t.Fatalf("datagram %d: %v, %+v", i, err, got)
			}
			if encodedSize(&one)+IPOverhead > one.FullSize() || Classify(datagram[0]) != Stream {
				t.Fatalf("datagram %d takes %d bytes, and starts with %#x", i, encodedSize(&one), datagram[0])
			}
			slice, size = append(slice, got.Data.Bytes...), size+encodedSize(&one)+IPOverhead
		}
		if !bytes.Equal(slice, sent.Data.Bytes) || size != sent.Size() {
			t.Fatalf("%d bytes came in %d, charged as %d", len(slice), size, sent.Size())
		}
	})
}

// FuzzDecode holds that whatever decodes is within bounds, and means the same when sent on.
func FuzzDecode(f *testing.F) {
	for _, k := range kinds {
		f.Add(newFiller(1, false).packet(k).Append(nil))
		f.Add(largest(k).Append(nil))
	}
	for i := range 2 {
		fragment := train(2000).Cut(i, 1)
		f.Add(fragment.Append(nil))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var first, second Packet
		if first.Decode(datagram) != nil {
			return
		}
		if d := first.Data; first.Msg == nil && (d.First >= d.Total || d.Total > MaxFragments || len(d.Bytes) > d.FragmentSize()) {
			t.Fatalf("decoded %+v", d)
		}
		onward := first
		onward.Local, onward.Remote = first.Remote, first.Local
		if err := second.Decode(onward.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%v\n first %+v\nsecond %+v", err, first, second)
		}
	})
}

func TestAViewerInNeedTellsItsClass(t *testing.T) {
	sent := &Packet{Msg: &Ask{Version: Version, Purpose: ToBeCounted, Needy: StrictIPv4.Set()}}
	var got Packet
	if err := got.Decode(sent.Append(nil)); err != nil || !reflect.DeepEqual(got.Msg, sent.Msg) {
		t.Errorf("%+v came back as %+v: %v", sent.Msg, got.Msg, err)
	}
}
