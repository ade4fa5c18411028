//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"

	"umbra/internal/app/daemon"
	"umbra/internal/app/launch"
	"umbra/internal/archive"
	"umbra/internal/archive/placement"
)

func keeperName(i int) string { return fmt.Sprint("keeper-", i) }

// startArchive starts an origin and some keepers, and returns the functions that kill them, the origin's first.
func (t *trial) startArchive(keepers int) (origin daemon.Ready, stops []func(), err error) {
	origin, stop, err := t.node("origin", "origin", "--rtmp", launch.AnyPort)
	stops = append(stops, stop)
	for i := 0; i < keepers && err == nil; i++ {
		_, stop, err = t.node(keeperName(i), "keep", origin.Link, "--keep", "1TB")
		stops = append(stops, stop)
	}
	if err != nil {
		return origin, nil, err
	}
	return origin, stops, await(t.ctx, "the keepers", func() bool { return archiveOf(origin).Keepers == keepers })
}

// add times new stations that add the workload side by side. There is one for each pattern of files to leave out.
func (t *trial) add(origin daemon.Ready, excluded ...string) error {
	var adds []*exec.Cmd
	for i, pattern := range excluded {
		station := filepath.Join(t.dir, fmt.Sprint("station-", i))
		authorise := t.command("archive", "authorise", origin.Link, "--data", filepath.Join(t.dir, "origin"), "--telescope", "bench", "--out", station)
		if said, err := authorise.CombinedOutput(); err != nil {
			return fmt.Errorf("authorise: %w\n%s", err, said)
		}
		adds = append(adds, t.command("archive", "add", "--station", station, "--exclude", pattern, t.frames))
	}
	return t.time("umbra add", adds...)
}

// get times fetching the workload, and compares it.
func (t *trial) get(step, link string) error {
	out := filepath.Join(t.dir, "out")
	if err := t.time(step, t.command("archive", "get", link, "--telescope", "bench", "--out", out)); err != nil {
		return err
	}
	return t.compare(t.frames, filepath.Join(out, "bench", filepath.Base(t.frames)))
}

func (t *trial) umbra() error {
	origin, stops, err := t.startArchive(placement.Quorum)
	if err != nil {
		return err
	}
	if err := t.add(origin, "nothing"); err != nil {
		return err
	}
	if err := t.get("umbra get", origin.Link); err != nil {
		return err
	}
	if err := t.time("umbra ls", t.command("archive", "ls", origin.Link)); err != nil {
		return err
	}
	link := archiveOf(origin).Link
	stops[0]()
	if err := t.time("ls, origin off", t.command("archive", "ls", link)); err != nil {
		return err
	}
	name := path.Join("bench", filepath.Base(t.frames), fileName(0))
	return t.time("get one, origin off", t.command("archive", "get", link, name, "--out", filepath.Join(t.dir, "one")))
}

// node starts an origin or a keeper as a host of its own.
func (t *trial) node(name, role string, args ...string) (ready daemon.Ready, stop func(), err error) {
	ctx, cancel := context.WithCancel(t.ctx)
	cmd := launch.Host{Program: t.program, Home: t.dir, ID: name}.Node(ctx, filepath.Join(t.dir, name), role, args...)
	server, ready, err := launch.StartNode(ctx, cmd)
	if err == nil {
		t.servers[cmd.Process.Pid] = server
	}
	return ready, func() {
		cancel()
		server.Wait()
		delete(t.servers, cmd.Process.Pid)
	}, err
}

// archiveOf returns the archive's status, or the zero value if the origin does not answer.
func archiveOf(origin daemon.Ready) archive.Status {
	response, err := http.Get(origin.HTTP + "/status")
	if err != nil {
		return archive.Status{}
	}
	defer response.Body.Close()
	var status struct{ Archive archive.Status }
	json.NewDecoder(response.Body).Decode(&status)
	return status.Archive
}

// rsync makes one synced copy, and then as many at once as umbra does.
func (t *trial) rsync() error {
	store, out := filepath.Join(t.dir, "store"), filepath.Join(t.dir, "out")
	url, err := t.rsyncDaemon(store)
	if err != nil {
		return err
	}
	add := func(copy int) *exec.Cmd { return t.command("-rt", "--fsync", t.frames+"/", fmt.Sprint(url, copy)) }
	if err := t.time("rsync add", add(0)); err != nil {
		return err
	}
	if err := t.time("rsync get", t.command("-rt", url+"0/", out)); err != nil {
		return err
	}
	if err := t.compare(t.frames, out); err != nil {
		return err
	}
	if err := os.RemoveAll(out); err != nil {
		return err
	}
	var adds []*exec.Cmd
	for i := range placement.Quorum {
		adds = append(adds, add(1+i))
	}
	return t.time(fmt.Sprint("rsync add x", len(adds)), adds...)
}

func (t *trial) rsyncDaemon(store string) (url string, err error) {
	free, err := net.Listen("tcp", launch.AnyPort)
	if err != nil {
		return "", err
	}
	addr := free.Addr().(*net.TCPAddr)
	free.Close()
	settings := fmt.Sprintf("address = %v\nport = %d\nuse chroot = no\nreverse lookup = no\nlog file = /dev/null\n[store]\npath = %s\nread only = no\n", addr.IP, addr.Port, store)
	if os.Getuid() == 0 {
		settings += "uid = 0\ngid = 0\n" // or it would become nobody
	}
	config := filepath.Join(t.dir, "rsyncd.conf")
	if err := os.WriteFile(config, []byte(settings), 0o600); err != nil {
		return "", err
	}
	if err := os.Mkdir(store, 0o755); err != nil {
		return "", err
	}
	if err := t.serve(t.command("--daemon", "--no-detach", "--config", config)); err != nil {
		return "", err
	}
	url = fmt.Sprintf("rsync://%v/store/", addr)
	return url, await(t.ctx, "rsync to start", func() bool { return t.command(url).Run() == nil })
}
