package capacity

import (
	"math/rand/v2"
	"strings"
	"testing"

	"umbra/internal/base/unit"
)

func TestEitherRemedyLetsEveryoneInAndNoLessWould(t *testing.T) {
	uploads, err := ParseTiers(" 60 %: 0.5Mbps - 5MBPS,40%:12Mbps")
	if err != nil {
		t.Fatal(err)
	}
	const stream = 2 * unit.Mbps
	for _, c := range []Crowd{{Phones: 0.7, Open: 0.25, Symmetric: 0.1}, {Phones: 0.3, Open: 0.1, Symmetric: 0.4}} {
		c.Viewers, c.Uploads, c.ServerUpload, c.OriginUpload = 200_000, uploads, UsualServer, 60*unit.Mbps
		fits := func(servers int, stream unit.Rate) bool {
			c := c
			c.Servers = servers
			a, err := c.Advise(stream)
			return err == nil && a.Carried == c.Viewers
		}
		a, _ := c.Advise(stream)
		rate := unit.Mbps.Times(a.StreamMbps)
		if fits(0, stream) || !fits(a.MoreServers, stream) || fits(a.MoreServers-1, stream) || !fits(0, rate) || fits(0, rate+rateStep) {
			t.Errorf("%+v", a)
		}
	}
}

func TestTheSentence(t *testing.T) {
	for want, a := range map[string]Advice{
		"The uploads can carry the audience of 1,000, and about 12,300 more.":                                                                                          Live(1000, 13_345, 2*unit.Mbps),
		"The uploads can carry about 900 of the audience of 1,000. To let the rest in, it takes a stream of 1.8 Mbps, or 'umbra relay' on 1 more server of 1000 Mbps.": Live(1000, 900, 2*unit.Mbps),
		"The uploads can carry about 10 of the audience of 100. To let the rest in, it takes 'umbra relay' on 1 more server of 1000 Mbps.":                             Live(100, 10, 2*unit.Mbps),
	} {
		if a.Text != want {
			t.Errorf("got %q, want %q", a.Text, want)
		}
	}
}

func TestMistakesInUploadsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"": "such as 40%:20Mbps", "100:5Mbps": "not a share", "NaN%:5Mbps": "not a share", "100%:5": "not a rate", "50%:5Mbps": "add up to 50%",
	} {
		if _, err := ParseTiers(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestARateThatKeepsEveryoneHasASlotForEach(t *testing.T) {
	random, kept := rand.New(rand.NewPCG(1, 2)), 0
	for range 10_000 {
		from := unit.Mbps.Times(0.3 + 2*random.Float64())
		to, placed := from.Times(1+2*random.Float64()), 1+random.IntN(30)
		var before, after int
		for range placed + 1 {
			upload := unit.Mbps.Times(8 * random.ExpFloat64())
			before, after = before+slots(upload, from), after+slots(upload, to)
		}
		if Keeps(placed, before-placed, from, to) {
			if kept++; after < placed {
				t.Fatalf("%d viewers have %d slots at %v, and %d at %v", placed, before, from, after, to)
			}
		}
	}
	if kept < 3000 {
		t.Errorf("only %d raises needed no confirmation", kept)
	}
}
