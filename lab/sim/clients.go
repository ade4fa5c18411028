package sim

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/station"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/lab/check"
	"umbra/lab/director"
)

// A archiveClient is one `archive add` or `archive get`. The product reads and writes
// real files for it, in a temporary folder. Only its host touches it until the end.
type archiveClient struct {
	dir        string
	notes      []string
	fetches    []check.Fetch
	unfinished string // how far an add has come, until it ends
}

func (s *simulation) newClient() *archiveClient {
	c := new(archiveClient)
	if s.scratch == "" {
		s.scratch, s.failure = os.MkdirTemp("", "umbra-sim-")
	}
	c.dir, s.clients = filepath.Join(s.scratch, fmt.Sprint(len(s.clients))), append(s.clients, c)
	s.failure = cmp.Or(s.failure, os.Mkdir(c.dir, 0o700))
	return c
}

func (c *archiveClient) note(format string, args ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, args...))
}

// dial gives use an archive client on a socket of its own.
func (a *archivist) dial(ctx context.Context, link invite.Link, key ed25519.PrivateKey, use func(*archive.Client) error) error {
	socket := a.stack.Open()
	defer socket.Close()
	client, err := archive.DialFrom(ctx, socket, link, key)
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}

// onNewClient has a host run a job in a process of its own.
func (s *simulation) onNewClient(id check.HostID, job func(*archivist, ed25519.PrivateKey)) {
	seed, key, origin := s.seed(seedClient, int(id)), s.privateKey(seedClientKey, int(id)), s.originAddress()
	s.onHost(id, func(h *host) {
		a := h.newArchivist(seed, origin)
		a.main(func() { job(a, key) })
	})
}

func (s *simulation) Ingest(id check.HostID, files []director.File) {
	s.telescopes++
	c := s.newClient()
	job := station.AddJob{Telescope: fmt.Sprint("scope-", s.telescopes), Paths: []string{filepath.Join(c.dir, "frames")}, Receipt: filepath.Join(c.dir, "receipt")}
	if s.failure == nil {
		s.failure = s.writeFrames(job.Paths[0], files)
	}
	fail := func(err error) {
		if err != nil {
			c.note("%s failed: %v", job.Telescope, err)
		}
	}
	if id != check.OriginHost {
		s.onNewClient(id, func(a *archivist, key ed25519.PrivateKey) {
			authority := station.Credentials{Grant: catalogue.NewGrant(s.key, identity.KeyOf(key), job.Telescope)}
			fail(a.dial(a.ctx, s.link, key, func(client *archive.Client) error { return c.add(a, job, authority.Depositor(client.Remote)) }))
		})
		return
	}
	s.onHost(id, func(h *host) {
		p := h.seats[0]
		if p == nil || p.archivist.registrar == nil {
			fail(errors.New("no origin runs"))
			return
		}
		a := p.archivist
		a.tasks.Go(func() { fail(c.add(a, job, a.registrar.Depositor(station.StationTimeout))) })
		a.plan()
	})
}

// writeFrames dates the files back, or the station would wait for them to be quiet.
func (s *simulation) writeFrames(dir string, files []director.File) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		f, err := os.Create(filepath.Join(dir, file.Name))
		if err != nil {
			return err
		}
		sum, err := hashOf(io.TeeReader(file.Open(), f))
		if err := errors.Join(err, f.Close(), os.Chtimes(f.Name(), time.Time{}, timeZero.Add(-24*time.Hour))); err != nil {
			return err
		}
		s.checker.Archive.Added(check.Item{SHA256: sum, Size: file.Size, At: s.actAt})
	}
	return nil
}

func hashOf(r io.Reader) (string, error) {
	sum := sha256.New()
	_, err := io.Copy(sum, r)
	return hex.EncodeToString(sum.Sum(nil)), err
}

func (c *archiveClient) add(a *archivist, job station.AddJob, depositor *upload.Depositor) error {
	defer os.RemoveAll(c.dir)
	a.adding++
	defer func() { a.adding-- }()
	began, archived := a.host.now, 0
	err := station.Add(a.ctx, job, a.host.sim.link, depositor, func(e station.AddEvent) {
		switch e.Event {
		case "sent":
			c.note("%s", director.SentNote(job.Telescope, *e.Total, (a.host.now-began).Seconds()))
		case "archived":
			archived++
		case "progress":
			c.unfinished = fmt.Sprintf("%s was not done: it had sent %.1f of %.1f MB, and %d files were archived", job.Telescope, float64(*e.Sent)/1e6, float64(*e.Total)/1e6, archived)
		}
	})
	c.unfinished = ""
	return err
}

func (s *simulation) Fetch(id check.HostID, names []string) {
	c, link := s.newClient(), s.archiveLink
	s.fetching.Add(1)
	s.onNewClient(id, func(a *archivist, key ed25519.PrivateKey) {
		ctx, cancel := task.WithTimeout(a.ctx, s.end+max(director.FetchOvertime, s.scenario.LargestTransfer())-a.host.now)
		defer cancel()
		for _, round := range director.Rounds(names) {
			c.fetch(ctx, a, link, key, round)
		}
		s.fetching.Add(-1)
	})
}

// fetch judges by the files that are left, not by what the product says.
func (c *archiveClient) fetch(ctx context.Context, a *archivist, link invite.Link, key ed25519.PrivateKey, names []string) {
	out := filepath.Join(c.dir, "out")
	defer os.RemoveAll(out)
	began, ended, said := a.host.now, map[string]time.Duration{}, map[string]error{}
	failure := a.dial(ctx, link, key, func(client *archive.Client) error {
		return get(ctx, client, names, out, func(item catalogue.Item, _ string, err error) {
			ended[item.Path()], said[item.Path()] = a.host.now, err
		})
	})
	for _, name := range names {
		r := check.Fetch{Client: a.host.id, Name: name, Began: began, End: cmp.Or(ended[name], a.host.now)}
		f, err := os.Open(filepath.Join(out, name))
		if err == nil {
			r.SHA256, err = hashOf(f)
			f.Close()
		}
		if err != nil {
			r.Error = cmp.Or(said[name], failure, errors.New("the archive has no such item")).Error()
		}
		c.fetches = append(c.fetches, r)
	}
}

// get is `umbra archive get`, less its output.
func get(ctx context.Context, caller *archive.Client, names []string, out string, done func(catalogue.Item, string, error)) (doubt error) {
	var items []catalogue.Item
	for wanted := range slices.Chunk(names, catalogue.MaxWanted) {
		found, err := client.List(ctx, caller, catalogue.Filter{Wanted: wanted})
		if items, doubt = append(items, found...), cmp.Or(doubt, err); err != nil && !errors.Is(err, client.ErrMayBeShort) {
			return err
		}
	}
	if err := os.Mkdir(out, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(out)
	if err != nil {
		return err
	}
	defer root.Close()
	(&client.Download{Fetcher: caller.Fetcher, Root: root, Timeout: client.DownloadTimeout, Done: done}).Run(ctx, catalogue.Order(items))
	return doubt
}
