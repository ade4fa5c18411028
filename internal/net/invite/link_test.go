package invite

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var sample = Link{
	Key:     bytes.Repeat([]byte{7}, 32),
	Origins: []Address{{"eclipse.example.org", 7400}, {"2001:db8::1", 7400}, {"192.0.2.1", 1}},
	Entries: []Address{{"relay.example.org", 7400}, {"2001:db8::2", 7401}},
	Keepers: []Address{{"198.51.100.2", 65535}},
}

func TestPastedVariantsReadTheSame(t *testing.T) {
	text := sample.String()
	for _, variant := range []string{
		text,
		strings.ToUpper(text),
		"  " + text + "\r\n",
		`"` + text + `"`,
		"“" + text + "”.",
		"<" + text + ">",
		"Link to share     " + text,
		"umbra watch " + text,
		strings.Replace(text, ".org:", ".org.:", 1),
		"\ufeff" + text + "/",
		text[:40] + "\r\n " + text[40:],
		strings.Replace(text, "2001:db8::1", "[2001:DB8:0::1]", 1),
	} {
		got, err := Parse(variant)
		if err != nil || !reflect.DeepEqual(got, sample) {
			t.Errorf("Parse(%q) = %v, %v", variant, got, err)
		}
	}
}

func TestLinkNeedsNoShellQuoting(t *testing.T) {
	if text := sample.String(); strings.ContainsAny(text, " []*?&;#$!|~(){}<>") {
		t.Fatal(text)
	}
}

func TestErrorsSayWhatIsWrong(t *testing.T) {
	head := scheme + sample.ID()
	for text, want := range map[string]string{
		"":                            "starts with umbra://",
		"https://example.org":         "starts with umbra://",
		head[:30]:                     "mistyped or cut short",
		head[:20] + "z" + head[21:]:   "mistyped or cut short",
		head:                          "no address",
		head + "@example.org":         "needs a port",
		head + "@example.org:70000":   "needs a port",
		head + "@https://example.org": "not a web address",
		head + "@1.2.3:7400":          "neither an IP address nor a host name",
		head + "@a:1/entry/b":         "entry peers",
		head + "@0.0.0.0:7400":        "not the address of one host",
		head + "@" + strings.Repeat("a:1,", 8) + "a:1": "limit is 8",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Parse(%q): %v, want %q", text, err, want)
		}
	}
}

func TestResolveKeepsOrderAndDropsRepeats(t *testing.T) {
	got, err := Resolve(t.Context(), []Address{{"::1", 2}, {"127.0.0.1", 1}, {"::1", 2}})
	want := []netip.AddrPort{netip.MustParseAddrPort("[::1]:2"), netip.MustParseAddrPort("127.0.0.1:1")}
	if err != nil || !slices.Equal(got, want) {
		t.Fatal(got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample.String())
	f.Add(Link{Key: sample.Key, Keepers: sample.Keepers}.String())
	f.Add(scheme + sample.ID() + "@[::ffff:1.2.3.4%eth0]:9")
	f.Fuzz(func(t *testing.T, text string) {
		link, err := Parse(text)
		if err != nil {
			return
		}
		again, err := Parse(link.String())
		if err != nil || !reflect.DeepEqual(link, again) {
			t.Fatalf("%q reads as %v, which reads as %v, %v", text, link, again, err)
		}
	})
}
