package wire

import (
	"bytes"
	"reflect"
	"testing"

	"umbra/internal/base/unit"
)

// otherVersion is a message as an earlier or a later version of the protocol lays it out.
type otherVersion struct {
	of     kind
	fields func(*coder)
}

func (m otherVersion) kind() kind    { return m.of }
func (m otherVersion) code(c *coder) { m.fields(c) }

func decodeAs(k kind, fields func(*coder)) (Packet, error) {
	var got Packet
	err := got.Decode((&Packet{Num: 5, Msg: otherVersion{k, fields}}).Append(nil))
	return got, err
}

// grown returns a record with a short length, with two more bytes at its end.
func grown(code func(*coder)) []byte {
	record := append(run(writing, nil, code).buf, 0xee, 0xff)
	record[0] += 2
	return record
}

func TestEveryRecordCanGrowAndShrink(t *testing.T) {
	type record interface{ code(*coder) }
	for _, sent := range []record{new(Totals), new(Climber), new(Place), new(Contact), new(Way), new(Offer), new(Rank), new(Feedback), new(Ticket), new(Range)} {
		newFiller(1, false).fill(reflect.ValueOf(sent).Elem())
		blank := func() record { return reflect.New(reflect.TypeOf(sent).Elem()).Interface().(record) }
		for _, c := range []struct {
			encoded []byte
			want    record
		}{{grown(sent.code), sent}, {[]byte{0}, blank()}} {
			got := blank()
			if r := run(reading, append(c.encoded, 42), got.code); r.failed || !bytes.Equal(r.buf, []byte{42}) || !reflect.DeepEqual(got, c.want) {
				t.Errorf("%T: read %+v, want %+v, and left %v", sent, got, c.want, r.buf)
			}
		}
	}
}

func TestMissingFieldsAreZero(t *testing.T) {
	got, err := decodeAs(kindAttach, func(c *coder) {
		c.bytes([]byte{byte(Climb), 7})
		c.bytes(make([]byte, 8+2+1))
		c.record(short, func(c *coder) { c.rate(new(unit.Mbps)) })
	})
	if want := (&Attach{Intent: Climb, Try: 7, Rank: Rank{Upload: unit.Mbps}}); err != nil || !reflect.DeepEqual(got.Msg, want) {
		t.Errorf("got %+v, %v", got.Msg, err)
	}
}

func TestAListWithLargerAndMoreItemsIsRead(t *testing.T) {
	offer := Offer{Depth: 3, Free: 2}
	got, err := decodeAs(kindLeave, func(c *coder) {
		c.bytes([]byte{1, MaxOffers + 1})
		c.bytes(bytes.Repeat(grown(offer.code), MaxOffers+1))
	})
	if want := (&Leave{Urgent: true, Offers: []Offer{offer, offer, offer, offer}}); err != nil || !reflect.DeepEqual(got.Msg, want) {
		t.Errorf("got %+v, %v", got.Msg, err)
	}
}

func TestAnUnknownSealedKindKeepsItsNumber(t *testing.T) {
	got, err := decodeAs(200, func(c *coder) { c.bytes([]byte("news")) })
	if _, skipped := got.Msg.(*unknown); err != nil || !skipped || got.Num != 5 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestASignatureCoversUnknownFields(t *testing.T) {
	known := newFiller(1, false).packet(kindStamp).Msg.(*Stamp).Time
	signed := append(known.Signed(), "a later version's field"...)
	got, err := decodeAs(kindStamp, func(c *coder) {
		c.bytes(make([]byte, len(Hash{})+1))
		c.record(long, func(c *coder) { c.bytes(signed) })
		c.bytes(known.Sig[:])
	})
	for _, step := range []string{"received", "passed on"} {
		if m, _ := got.Msg.(*Stamp); err != nil || !bytes.Equal(m.Time.Signed(), signed) || m.Time.Sig != known.Sig || m.Time.Root != known.Root {
			t.Fatalf("%s: %+v, %v", step, m, err)
		}
		err = got.Decode(got.Append(nil))
	}
}

func TestDamagedMessagesAreRefused(t *testing.T) {
	ask := (&Packet{Msg: &Ask{}}).Append(nil)
	for name, c := range map[string]otherVersion{
		"half a field":                 {kindPulse, func(c *coder) { c.bytes([]byte{1, 2, 3}) }},
		"a record that is cut short":   {kindReport, func(c *coder) { c.bytes([]byte{9}) }},
		"a list without its items":     {kindLeave, func(c *coder) { c.bytes([]byte{0, 3}) }},
		"a question that is too short": {kindAsk, func(c *coder) { c.bytes(ask[2:]) }},
		"an unknown plain kind":        {firstSealed - 1, func(*coder) {}},
	} {
		if got, err := decodeAs(c.of, c.fields); err == nil {
			t.Errorf("%s was read as %+v", name, got.Msg)
		}
	}
}
