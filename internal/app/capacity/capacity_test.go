package capacity

import (
	"math/rand/v2"
	"strings"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/small"
)

func TestEitherRemedyLetsEveryoneInAndNoLessWould(t *testing.T) {
	uploads, err := ParseTiers(" 60 %: 0.5Mbps - 5MBPS,40%:12Mbps")
	if err != nil {
		t.Fatal(err)
	}
	const stream = 2 * unit.Mbps
	for _, c := range []Crowd{
		{Phones: 0.7, Open: 0.25, Symmetric: 0.1, SymmetricPhones: 0.1},
		{Phones: 0.3, Open: 0.1, Symmetric: 0.4, SymmetricPhones: 0.4},
		{Phones: 0.7, Browsers: 0.5, Open: 0.4, SymmetricPhones: 0.2, Small: small.DefaultRate},
	} {
		c.Viewers, c.Uploads, c.ServerUpload, c.OriginUpload = 200_000, uploads, UsualServer, 60*unit.Mbps
		fits := func(servers int, stream unit.Rate) bool {
			c := c
			c.Servers = servers
			a, err := c.Plan(stream)
			return err == nil && a.Carried == c.Viewers
		}
		a, _ := c.Plan(stream)
		rate := unit.Mbps.Times(a.StreamMbps)
		if fits(0, stream) || !fits(a.MoreServers, stream) || fits(a.MoreServers-1, stream) || !fits(0, rate) || fits(0, rate+rateStep) {
			t.Errorf("%+v", a)
		}
	}
}

func TestEveryViewerIsInOneCountAndTheAdvisedServersLightAll(t *testing.T) {
	random, short := rand.New(rand.NewPCG(3, 4)), 0
	for range 300 {
		share := random.Float64
		c := Crowd{
			Viewers: 1 + random.IntN(1_000_000), Phones: share(), Uploads: []Tier{{1, 0, unit.Mbps.Times(30 * share())}}, Browsers: share(), Open: share() / 2, Symmetric: share() / 2,
			SymmetricPhones: share(), SlowLines: share(), Servers: random.IntN(30), ServerUpload: UsualServer, OriginUpload: 60 * unit.Mbps, Small: small.DefaultRate,
		}
		with := func(more int) Plan {
			c := c
			c.Servers += more
			p, err := c.Plan(2 * unit.Mbps)
			if err != nil || min(p.Full, p.Small, p.NoPicture) < 0 || float64(p.Full) > float64(c.Viewers)*(1-c.Phones*c.SlowLines)+1 {
				t.Fatalf("%+v: %+v, %v", c, p, err)
			}
			return p
		}
		p := with(0)
		if p.NoPicture > 0 {
			short++
		}
		if lit := with(p.ServersForPicture); lit.NoPicture > 0 || lit.Full < p.Full {
			t.Errorf("%+v: %+v becomes %+v", c, p, lit)
		}
	}
	if short < 30 {
		t.Errorf("only %d crowds were short of upload", short)
	}
}

func TestAdviceBesideALargeSmallPictureCanBeFollowed(t *testing.T) {
	for servers := range 150 {
		c := Crowd{Viewers: 200_000, Phones: 1, SlowLines: 0.18, Servers: servers, ServerUpload: UsualServer, OriginUpload: 60 * unit.Mbps, Small: 500 * unit.Kbps}
		p, err := c.Plan(2 * unit.Mbps)
		if err != nil || p.StreamMbps != 0 && p.StreamMbps <= c.Small.InMbps() {
			t.Errorf("with %d servers, it advises a stream of %v Mbps: %v", servers, p.StreamMbps, err)
		}
		if servers == 0 && !strings.Contains(p.Text, "for all but the 1,000 whose lines are too slow") {
			t.Error(p.Text)
		}
	}
}

func TestTheSentence(t *testing.T) {
	for want, a := range map[string]Advice{
		"The uploads can carry the full picture to the audience of 1,000, and about 12,300 more.":                                                                                          Live(1000, 0, 13_345, 2*unit.Mbps),
		"The uploads can carry the full picture to about 900 of the audience of 1,000. To let the rest in, it takes a stream of 1.8 Mbps, or 'umbra relay' on 1 more server of 1000 Mbps.": Live(1000, 0, 900, 2*unit.Mbps),
		"The uploads can carry the full picture to about 10 of the 80 who can take it. To let the rest in, it takes 'umbra relay' on 1 more server of 1000 Mbps.":                          Live(100, 20, 10, 2*unit.Mbps),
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
