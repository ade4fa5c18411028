package record

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"umbra/internal/stream/chunk"
)

func TestWrittenFormIsTheDocumentedOne(t *testing.T) {
	var b bytes.Buffer
	WriteState(&b, chunk.Full, "live")
	WriteGap(&b, chunk.Full, 41, 42)
	WriteChunk(&b, chunk.Small, 0xab, 43, []byte("ab"), []byte("\nc"))
	WriteSourceLine(&b, 0)
	want := `{"event":"state","state":"live","picture":"full"}
{"event":"gap","from":41,"to":42,"picture":"full"}
{"event":"chunk","seq":43,"size":4,"picture":"small","run":"00000000000000ab"}
ab
c{"event":"chunk","size":0}
`
	if b.String() != want {
		t.Errorf("wrote %q", &b)
	}
}

func TestRead(t *testing.T) {
	r := NewReader(iotest.OneByteReader(strings.NewReader(
		"{\"event\":\"chunk\",\"size\":3}\r\nabc\n\n { \"size\": 2, \"event\": \"chunk\", \"seq\": 7 } \nxy{\"event\":\"gap\",\"from\":8,\"to\":9,\"picture\":\"small\"}\n")))
	if rec, err := r.Next(); err != nil || rec != (Record{Event: Chunk, Size: 3}) {
		t.Fatal(rec, err)
	}
	if body, err := io.ReadAll(r); err != nil || string(body) != "abc" {
		t.Fatal(body, err)
	}
	for _, want := range []Record{{Event: Chunk, Seq: 7, Size: 2}, {Event: Gap, From: 8, To: 9, Picture: chunk.Small}} {
		if rec, err := r.Next(); err != nil || rec != want {
			t.Fatal(rec, err)
		}
	}
	if _, err := r.Next(); err != io.EOF {
		t.Fatal(err)
	}
}

var bad = map[string]string{
	"not valid JSON": "hello\n",
	"want state":     `{"event":"other"}` + "\n",
	"full or small":  `{"event":"gap","picture":"tiny"}` + "\n",
	"negative":       `{"event":"chunk","size":-1}` + "\n",
	"longer than":    strings.Repeat("x", 2*MaxLine),
	"unexpected EOF": `{"event":"chunk","size":999999999999}` + "\nshort",
	"nexpected EOF":  `{"event":"chu`,
}

func TestBadInput(t *testing.T) {
	for want, input := range bad {
		r := NewReader(strings.NewReader(input))
		_, err := r.Next()
		if err == nil {
			_, err = r.Next()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(`{"event":"chunk","seq":1,"size":2}` + "\nab" + `{"event":"state","state":"live","size":9}` + "\n")
	for _, input := range bad {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		for r := NewReader(strings.NewReader(input)); ; {
			rec, err := r.Next()
			if err != nil {
				return
			}
			if rec.Event != Chunk {
				rec.Size = 0
			}
			if body, err := io.ReadAll(r); err == nil && len(body) != rec.Size {
				t.Fatalf("%+v gave %d bytes", rec, len(body))
			}
		}
	})
}
