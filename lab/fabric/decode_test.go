package fabric

import (
	"bytes"
	"testing"
	"time"

	"umbra/lab/netmodel"
)

func sampleBundle() *bundle {
	b := newBundle(25)
	b.from, b.to = netmodel.Endpoint{IP: 1, Port: 2}, netmodel.Endpoint{IP: 3, Port: 4}
	b.segment, b.first, b.last, b.role = 10, 5, 6, netmodel.Hidden
	b.buf = append(b.buf, "three datagrams, one shy."...)
	return b
}

func FuzzParseFrame(f *testing.F) {
	f.Add(sampleBundle().frame())
	inIPv6 := sampleBundle()
	inIPv6.from.Suffix, inIPv6.to.Suffix = 1, 2
	f.Add(inIPv6.frame())
	f.Fuzz(func(t *testing.T, frame []byte) {
		s, ok := parseFrame(frame)
		if !ok || len(s.payload) > 1<<16 {
			return
		}
		var passed []byte
		p := newPort(0, -1, Line{UploadMbps: 10, DownloadMbps: 10, Quality: netmodel.Quality{Queue: time.Hour}}, nil)
		p.upload(0, s, new(kindTable), func(b *bundle) { passed = append(passed, b.payload()...) })
		if !bytes.Equal(passed, s.payload) {
			t.Fatalf("%d bytes became %d", len(s.payload), len(passed))
		}
	})
}

func FuzzParseRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, sampleBundle()), sampleBundle()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		parseRecords(data, func(b *bundle) { again = appendRecord(again, b) })
		if !bytes.HasPrefix(data, again) {
			t.Fatalf("%x came back as %x", data, again)
		}
	})
}

func TestWheelHoldsBundlesPastOneTurn(t *testing.T) {
	var w wheel
	for _, at := range []time.Duration{5 * time.Second, 1500 * time.Microsecond, 2 * time.Second} {
		w.add(at, &bundle{last: at})
	}
	expired := 0
	for now := time.Duration(0); now < 6*time.Second; now += tick {
		w.expire(now, func(b *bundle) {
			if expired++; now < b.last || now >= b.last+tick {
				t.Errorf("due at %v, expired at %v", b.last, now)
			}
		})
	}
	if expired != 3 {
		t.Errorf("%d of 3 expired", expired)
	}
}
