package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
)

var addSamples = flag.Bool("add-samples", false, "add samples of the kinds that this version's file lacks")

// writeValues writes the values that are not zero, in the order of their fields. A field that a message has gained thus changes nothing.
func writeValues(w io.Writer, v reflect.Value) {
	switch {
	case v.IsZero():
	case v.Kind() == reflect.Struct && v.Type().PkgPath() == "net/netip":
		fmt.Fprintln(w, v)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				writeValues(w, value)
			}
		}
	case v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface:
		writeValues(w, v.Elem())
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array:
		for i := range v.Len() {
			writeValues(w, v.Index(i))
		}
	case v.CanInt():
		fmt.Fprintln(w, v.Int())
	case v.CanUint():
		fmt.Fprintln(w, v.Uint())
	default:
		fmt.Fprintln(w, v)
	}
}

// meaningOf returns a digest of what a datagram is read as, and its kind. That of Data is zero.
func meaningOf(t *testing.T, datagram []byte) (digest string, k kind) {
	var p Packet
	if err := p.Decode(datagram); err != nil {
		t.Errorf("a sample is refused: %v", err)
	}
	if p.Msg != nil {
		k = p.Msg.kind()
	}
	hash := sha256.New()
	writeValues(hash, reflect.ValueOf(p))
	return fmt.Sprintf("%x", hash.Sum(nil)[:8]), k
}

// samplesOf returns datagrams of a kind.
func samplesOf(k kind) (datagrams [][]byte) {
	if k == 0 {
		return [][]byte{train(100).Append(nil), train(101).Append(nil)}
	}
	for seed := range uint64(4) {
		datagrams = append(datagrams, newFiller(seed, false).packet(k).Append(nil))
	}
	if k == kindAsk {
		counts := newFiller(1, false).packet(k).Msg.(*Ask)
		counts.Purpose, counts.Late, counts.Needy = ToBeCounted, true, StrictIPv4.Set()
		datagrams = append(datagrams, (&Packet{Msg: counts}).Append(nil))
	}
	return datagrams
}

// Programs of one version must understand each other. So what any of them has sent must mean the same to all that come later.
// The file's lines are never changed. A layout that cannot keep to them needs a new Version, and with it a new file.
func TestWhatThisVersionHasSentKeepsItsMeaning(t *testing.T) {
	path := fmt.Sprint("testdata/samples-of-version-", Version)
	text, err := os.ReadFile(path)
	if err != nil && !*addSamples {
		t.Fatalf("%v: run this test with -add-samples, and delete the last version's file", err)
	}
	sampled := map[kind]bool{}
	for line := range strings.Lines(string(text)) {
		var name, want, encoded string
		fmt.Sscan(line, &name, &want, &encoded)
		datagram, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil {
			t.Fatal(err)
		}
		got, k := meaningOf(t, datagram)
		if sampled[k] = true; got != want {
			t.Errorf("the layout of %s has changed: put new fields at its end, or raise Version", name)
		}
	}
	for _, k := range append([]kind{0}, kinds...) {
		name := "Data"
		if k != 0 {
			name = reflect.TypeOf(makers[k]()).Elem().Name()
		}
		switch {
		case sampled[k]:
		case !*addSamples:
			t.Errorf("%s has no sample of %s: run this test with -add-samples", path, name)
		default:
			for _, datagram := range samplesOf(k) {
				digest, _ := meaningOf(t, datagram)
				text = fmt.Appendln(text, name, digest, base64.StdEncoding.EncodeToString(datagram))
			}
		}
	}
	if *addSamples {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
