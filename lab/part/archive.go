//go:build linux

package part

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
)

// A fetch of largeFetch bytes or more has its speed noted in the report.
const largeFetch = 100e6

// client is a short-lived `umbra archive` user on a host, with an empty folder.
type client struct {
	part *Part
	host check.HostID
	net  *fabric.Host
	home string
}

// clientEvent is a line that `umbra archive add` or `get` prints.
type clientEvent struct{ Event, Item, Error string }

// asClient runs a job beside the host's other orders.
func (p *Part) asClient(id check.HostID, job func(client) error) {
	p.onHost(id, func(h *host) error {
		home, err := os.MkdirTemp(fabric.Scratch, "client-")
		if err := errors.Join(err, h.use()); err != nil {
			return err
		}
		c := client{p, id, h.net, home}
		p.tasks.Go(func() {
			p.failIf(errors.Join(job(c), os.RemoveAll(home)))
			h.leave()
		})
		return nil
	})
}

func (c client) run(ctx context.Context, saw func(clientEvent), args ...string) error {
	p := c.part
	log, err := os.CreateTemp(cmp.Or(p.Logs, c.home), fmt.Sprintf("%s-host-%d-*.log", args[0], c.host))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := p.command(ctx, c.host, c.home, append([]string{"archive"}, args...)...)
	cmd.Stderr = log
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := c.net.Start(cmd); err != nil {
		return err
	}
	eachLine(stdout, func(line []byte) {
		var e clientEvent
		if json.Unmarshal(line, &e) == nil {
			saw(e)
		}
	})
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("umbra archive %s: %w: %s", args[0], cmp.Or(context.Cause(ctx), err), lastWords(log.Name()))
	}
	return nil
}

func (o Ingest) telescope() string { return fmt.Sprint("scope-", o.Telescope) }

func (o Authorise) carryOut(p *Part) {
	p.asClient(check.OriginHost, func(c client) (err error) {
		key := filepath.Join(c.home, "station")
		err = c.run(p.ctx, func(clientEvent) {}, "authorise", "--data", diskDir(check.OriginPeer), "--telescope", o.Ingest.telescope(), "--out", key, "--", o.Link)
		if err == nil {
			o.Ingest.Key, err = os.ReadFile(key)
		}
		if err == nil {
			p.note(o.Ingest)
		}
		return err
	})
}

func (o Ingest) carryOut(p *Part) {
	p.asClient(o.Host, func(c client) error {
		args := []string{"add", "--json", "--data", diskDir(check.OriginPeer), "--telescope", o.telescope()}
		if o.Key != nil {
			args = []string{"add", "--json", "--station", filepath.Join(c.home, "station")}
			if err := os.WriteFile(args[3], o.Key, 0o600); err != nil {
				return err
			}
		}
		frames := filepath.Join(c.home, "frames")
		size, err := o.writeFrames(p, frames)
		if err != nil {
			return err
		}
		began := p.now()
		err = c.run(p.ctx, func(e clientEvent) {
			if took := (p.now() - began).Seconds(); e.Event == "sent" {
				p.remark("%s", director.SentNote(o.telescope(), size, took))
			}
		}, append(args, frames)...)
		if err != nil {
			p.remark("%s failed: %v", o.telescope(), err)
		}
		p.note(Ingested{o.Host})
		return nil
	})
}

func (o Ingest) writeFrames(p *Part, dir string) (size int64, err error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return 0, err
	}
	for _, file := range o.Files {
		added, err := writeFrame(dir, file)
		if err != nil {
			return 0, err
		}
		added.At = p.now()
		p.note(added)
		size += file.Size
	}
	return size, nil
}

// writeFrame dates the file back, or the station would wait for it to be quiet.
func writeFrame(dir string, file director.File) (Added, error) {
	if !filepath.IsLocal(file.Name) {
		return Added{}, fmt.Errorf("%q is no name for a frame", file.Name)
	}
	f, err := os.Create(filepath.Join(dir, file.Name))
	if err != nil {
		return Added{}, err
	}
	added, err := describe(io.TeeReader(file.Open(), f))
	return added, errors.Join(err, f.Close(), os.Chtimes(f.Name(), time.Time{}, time.Now().Add(-time.Minute)))
}

func (o Fetch) carryOut(p *Part) {
	p.asClient(o.Host, func(c client) error {
		ctx, cancel := context.WithTimeout(p.ctx, p.setup.Source.Duration.D()+director.FetchOvertime-p.now())
		defer cancel()
		var results []check.Fetch
		for _, round := range director.Rounds(o.Names) {
			results = append(results, c.fetch(ctx, o.Link, round)...)
		}
		p.note(Fetched{results})
		return nil
	})
}

// fetch judges by the files that the command leaves, not by what it says.
func (c client) fetch(ctx context.Context, link string, names []string) (results []check.Fetch) {
	p, out := c.part, filepath.Join(c.home, "out")
	defer os.RemoveAll(out)
	began, ended, said := p.now(), map[string]time.Duration{}, map[string]string{}
	failure := c.run(ctx, func(e clientEvent) { ended[e.Item], said[e.Item] = p.now(), e.Error },
		append([]string{"get", "--json", "--out", out, "--", link}, names...)...)
	took, size := (p.now() - began).Seconds(), int64(0)
	for _, name := range names {
		r := check.Fetch{Client: c.host, Name: name, Began: began, End: cmp.Or(ended[name], p.now())}
		f, err := os.OpenInRoot(out, name)
		if err == nil {
			var got Added
			got, err = describe(f)
			r.SHA256, size = got.SHA256, size+got.Size
			f.Close()
		}
		if err != nil {
			r.Error = cmp.Or(said[name], cmp.Or(failure, err).Error())
		}
		results = append(results, r)
	}
	if size >= largeFetch {
		p.remark("a fetch of %.1f MB took %.1f s: %.1f Mbps", float64(size)/1e6, took, float64(size)*8/1e6/took)
	}
	return results
}
