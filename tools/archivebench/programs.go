//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"

	"umbra/internal/app/daemon"
	"umbra/internal/app/launch"
	"umbra/internal/archive/placement"
)

func (t *trial) umbra() error {
	origin, err := t.node("origin", "origin", "--rtmp", launch.AnyPort)
	if err != nil {
		return err
	}
	for i := range placement.Quorum {
		if _, err := t.node(fmt.Sprint("keeper-", i), "keep", origin.Link, "--keep", "1TB"); err != nil {
			return err
		}
	}
	if err := await(t.ctx, "the keepers", func() bool { return keepersOf(origin) == placement.Quorum }); err != nil {
		return err
	}
	station, out := filepath.Join(t.dir, "station"), filepath.Join(t.dir, "out")
	authorise := t.command("archive", "authorise", origin.Link, "--data", filepath.Join(t.dir, "origin"), "--telescope", "bench", "--out", station)
	if said, err := authorise.CombinedOutput(); err != nil {
		return fmt.Errorf("authorise: %w\n%s", err, said)
	}
	if err := t.time("umbra add", t.command("archive", "add", "--station", station, t.frames)); err != nil {
		return err
	}
	if err := t.time("umbra get", t.command("archive", "get", origin.Link, "--telescope", "bench", "--out", out)); err != nil {
		return err
	}
	return t.compare(t.frames, filepath.Join(out, "bench", filepath.Base(t.frames)))
}

// node starts an origin or a keeper as a host of its own.
func (t *trial) node(name, role string, args ...string) (daemon.Ready, error) {
	cmd := launch.Host{Program: t.program, Home: t.dir, ID: name}.Node(t.ctx, filepath.Join(t.dir, name), role, args...)
	server, ready, err := launch.StartNode(t.ctx, cmd)
	if err == nil {
		t.servers[cmd.Process.Pid] = server
	}
	return ready, err
}

func keepersOf(origin daemon.Ready) int {
	response, err := http.Get(origin.HTTP + "/status")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var status struct{ Archive struct{ Keepers int } }
	json.NewDecoder(response.Body).Decode(&status)
	return status.Archive.Keepers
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
