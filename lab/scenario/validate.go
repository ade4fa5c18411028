package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"umbra/internal/net/invite"
	"umbra/lab/report"
)

// Limits that keep a slip of the keyboard from exhausting the machine.
const (
	maxSeconds = 24 * 3600
	maxViewers = 5_000_000
	maxMbps    = 100_000
	minMbps    = 0.001
	maxMB      = 1e9
	maxItems   = 1_000_000
)

// problems collects everything wrong with a file, so that one run shows it all.
type problems struct {
	table string
	found []error
}

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		p.found = append(p.found, fmt.Errorf(p.table+format, args...))
	}
}

func (p *problems) within(key string, v, least, most float64) {
	p.require(v >= least && v <= most, "%s is %g, and must be from %g to %g", key, v, least, most)
}

func (p *problems) span(key string, r Range, least, most float64) {
	p.within(key, r[0], least, most)
	if r[1] != r[0] {
		p.within("the upper end of "+key, r[1], r[0], most)
	}
}

func (p *problems) addsUp(key string, sum float64) {
	p.require(math.Abs(sum-1) <= 0.011, "the shares of %s add up to %g, not 1", key, sum)
}

func oneOf[T comparable](p *problems, key string, v T, choices ...T) {
	p.require(slices.Contains(choices, v), "%s is \"%v\", and must be one of %v", key, v, choices)
}

func (s *Scenario) validate() error {
	p := &problems{}
	p.within("duration_s", float64(s.Duration), 1, maxSeconds)
	p.within("measure_from_s", float64(s.MeasureFrom), 0, float64(s.Duration))
	p.within("stream.mbps", s.Stream.Mbps, 0.01, 100)
	if s.Stream.SmallMbps != 0 {
		p.within("stream.small_mbps", s.Stream.SmallMbps, 0.01, s.Stream.Mbps)
	}
	p.within("stream.size_jitter", s.Stream.SizeJitter, 0, 0.95)
	p.within("stream.keyframe_share", s.Stream.KeyframeShare, 0, 1)
	p.within("origin.upload_mbps", s.Origin.UploadMbps, minMbps, maxMbps)
	s.Origin.validate(p, "origin.")
	p.within("origin.download_mbps", *s.Origin.DownloadMbps, minMbps, maxMbps)
	if e := s.Origin.Expects; e != nil {
		p.within("origin.expects.viewers", float64(e.Viewers), 1, maxViewers)
		p.within("origin.expects.at_s", float64(e.At), 0, maxSeconds)
	}
	p.require(!s.HidesAnOrigin() || slices.ContainsFunc(s.Crowds, func(c Crowd) bool { return c.Kind == Relay }),
		"hidden needs a crowd of kind \"relay\", since nobody else can reach a hidden origin")
	if s.Backup != nil {
		p.within("backup.upload_mbps", s.Backup.UploadMbps, minMbps, maxMbps)
	}
	s.Network.validate(p, "network.")
	for _, limit := range s.Expect {
		err := report.CheckLimit(limit)
		p.require(err == nil, "expect: %v", err)
	}
	var names []string
	inLink := 0
	for i, c := range s.Crowds {
		p.table = fmt.Sprintf("crowd %d: ", i+1)
		p.require(c.Name == "" || !slices.Contains(names, c.Name), "the name %q is taken", c.Name)
		names, inLink = append(names, c.Name), inLink+c.InLink
		c.validate(p)
		c.Line.validate(p, s.Network)
	}
	p.table = ""
	p.within("the number of viewers", float64(s.Viewers()), 0, maxViewers)
	p.within("the sum of in_link", float64(inLink), 0, invite.MaxEntries)
	if s.Churn != nil {
		p.table = "churn: "
		s.Churn.validate(p)
	}
	for i, in := range s.Ingests {
		p.table = fmt.Sprintf("ingest %d: ", i+1)
		p.span("at_s", in.At, 0, maxSeconds)
		p.within("files", float64(in.Files), 1, maxItems)
		p.span("file_mb", in.FileMB, 1e-5, maxMB)
		p.within("upload_mbps", in.UploadMbps, 0, maxMbps)
	}
	for i, f := range s.Fetches {
		p.table = fmt.Sprintf("fetch %d: ", i+1)
		p.span("at_s", f.At, 0, maxSeconds)
		p.within("clients", float64(f.Clients), 1, 10_000)
		p.within("count", float64(f.Count), 1, maxItems)
		p.within("zipf", f.Zipf, 0, 10)
		if f.Of != "" {
			oneOf(p, "of", f.Of, OfLargest)
			p.require(f.Zipf == 0, "give of or zipf, not both")
		}
	}
	for i, f := range s.Faults {
		p.table = fmt.Sprintf("fault %d: ", i+1)
		f.validate(p, names)
		p.require(f.Who != WhoBackup || s.Backup != nil, "who is %q, and there is no [backup]", f.Who)
	}
	for i, r := range s.Rewinds {
		p.table = fmt.Sprintf("rewind %d: ", i+1)
		r.validate(p)
	}
	return errors.Join(p.found...)
}

func (c *Crowd) validate(p *problems) {
	p.within("count", float64(c.Count), 0, maxViewers)
	oneOf(p, "kind", c.Kind, Program, Relay, Browser, Phone)
	p.within("phones", c.Phones, 0, 1)
	p.require(c.Phones == 0 || c.InLink == 0 && c.KeepMB == 0 && !c.BesideOrigin, "phones goes with none of in_link, keep_mb and beside_origin")
	p.within("in_link", float64(c.InLink), 0, float64(c.Count))
	p.require(!c.Kind.InBrowser() || c.InLink == 0, "a %s has no address that a link could name: leave in_link out", c.Kind)
	p.require(!c.Kind.InBrowser() || c.KeepMB == 0, "a %s cannot keep the archive: leave keep_mb out", c.Kind)
	p.require(!c.BesideOrigin || !*c.Churns && c.InLink == 0 && c.Kind == Program, "beside_origin needs churns = false, and takes no kind or in_link")
	p.span("arrive_s", c.Arrive, 0, maxSeconds)
	oneOf(p, "order", c.Order, OrderRandom, WeakestFirst, StrongestFirst)
	sum := 0.0
	for _, t := range c.Upload {
		p.within("upload.share", t.Share, 0, 1)
		p.span("upload.mbps", t.Mbps, minMbps, maxMbps)
		sum += t.Share
	}
	if !c.BesideOrigin {
		p.addsUp("upload", sum)
	}
	p.span("download_mbps", *c.DownloadMbps, minMbps, maxMbps)
	p.within("unreachable", c.Unreachable, 0, 1)
	p.within("symmetric", c.Symmetric, 0, 1)
	p.within("per_host", float64(*c.PerHost), 1, 1000)
	p.within("keep_mb", c.KeepMB, 0, maxMB)
	if c.WiFi != MobileData {
		oneOf(p, "wifi", c.WiFi, WiFiTold, WiFiUntold)
		p.require(c.Kind == Phone || c.Phones > 0, "wifi goes with phones only")
	}
	p.within("agrees", c.Agrees, 0, 1)
	p.require(c.Agrees == 0 || c.Kind.InBrowser() || c.Phones > 0, "agrees goes with browsers and phones only, since only a page asks")
	p.within("lock_per_min", c.LockPerMin, 0, 60)
	p.require(c.LockPerMin == 0 || !c.BesideOrigin, "lock_per_min does not go with beside_origin")
	if c.ReplayFrom != nil {
		p.span("replay_from_s", *c.ReplayFrom, 0, maxSeconds)
		p.require(c.Kind != Relay, "nobody watches at a relay: leave replay_from_s out")
	}
}

func (c *Churn) validate(p *problems) {
	p.within("per_min", c.PerMin, 0, 60)
	p.span("during_s", c.During, 0, maxSeconds)
	oneOf(p, "pick", c.Pick, PickUniform, YoungFirst)
	p.within("exits.quit", c.Exits.Quit, 0, 1)
	p.within("exits.kill", c.Exits.Kill, 0, 1)
	p.within("exits.vanish", c.Exits.Vanish, 0, 1)
	p.within("exits.lock", c.Exits.Lock, 0, 1)
	p.addsUp("exits", c.Exits.Sum())
}

func (f *Fault) validate(p *problems, crowds []string) {
	p.span("at_s", f.At, 0, maxSeconds)
	if f.On != "" {
		oneOf(p, "on", f.On, OnLargeFile)
		p.require(f.At == Range{} && f.Every == Range{}, "on takes the place of at_s and every_s")
	}
	oneOf(p, "do", f.Do, Actions...)
	switch f.Who.Kind() {
	case WhoDepth:
		p.require(f.Who.Depth() >= 1, "who is %q, and the depth must be 1 or more", f.Who)
	case WhoMachine:
		p.require(f.Who.Machine() >= 0, "who is %q, and machines are numbered from 0", f.Who)
	case WhoSite:
		p.require(f.Who != WhoSite && f.Who.Site() != "", "who is %q, and needs a site's name", f.Who)
	case WhoCrowd:
		p.require(slices.Contains(crowds, f.Who.Crowd()), "who is %q, and no crowd has that name", f.Who)
	default:
		oneOf(p, "who", f.Who, WhoOrigin, WhoBackup, WhoRandom, "depth:N", WhoLargestSubtree, WhoStrongest, "crowd:NAME", WhoHolders, "machine:N", "site:NAME")
	}
	p.require(f.Count == 0 || f.Share == 0, "give count or share, not both")
	p.within("count", float64(f.Count), 0, maxViewers)
	p.within("share", f.Share, 0, 1)
	p.within("with", f.With, 0, 1)
	p.require(f.With == 0 || f.Do == Partition, "with goes with partition only")
	p.span("for_s", f.For, 0, maxSeconds)
	p.require(f.For == Range{} || f.Do != Readdress && f.Do != Rot && f.Do != Lock && f.Do != Mobile, "%s cannot be undone: leave for_s out", f.Do)
	if f.Every != (Range{}) {
		p.span("every_s", f.Every, 0.1, maxSeconds)
	}
	if f.Do == Throttle {
		p.span("mbps", f.Mbps, minMbps, maxMbps)
	} else {
		p.require(f.Mbps == Range{}, "mbps goes with throttle only")
	}
	if f.Do == Pledge {
		p.span("mb", f.MB, 1, maxMB)
	} else {
		p.require(f.MB == Range{}, "mb goes with pledge only")
	}
	p.require(!f.Who.IsOrigin() || !slices.Contains(Controls, f.Do), "the origin cannot %s: it is no keeper", f.Do)
	p.require(f.Do != End || f.Who.IsOrigin(), "only the origin or the backup can end the broadcast")
	p.span("offset_s", f.Offset, -1e9, 1e9)
	p.require((f.Do == Skew) == (f.Offset != Range{}), "skew needs offset_s, and nothing else takes it")
	p.require(!f.Who.IsOrigin() || !slices.Contains(Misbehaviours, f.Do), "the origin cannot %s: every promise rests on it", f.Do)
}
