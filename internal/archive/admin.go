package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
)

// The admin API lets the operator add files, revoke stations and curate the archive at the origin itself. The running origin
// must do the sending, or a second process would compete with the stream for the uplink. A job names files
// for the origin to read and publish, so the API listens on loopback only, and needs a secret that is
// stored in the data folder beside the origin's key.
const (
	adminFile = "desk.json"
	// jobVersion goes in front of the secret. Change it whenever a field of adminJob is added or changes its meaning, because gob
	// drops the fields that it does not know. Releases without a version see a wrong secret, so they do nothing either.
	jobVersion = "job-4 "
	// versionHeader is in every reply of an origin that has a jobVersion.
	versionHeader = "Umbra-Job-Version"
	// maxJobBytes leaves room for a watch that resumes after a million files.
	maxJobBytes = 256 << 20
	// maxJobs is also the most connections, as each carries one job. More wait.
	maxJobs = 64
	// stopPatience is how long a command that is being stopped waits for the origin to say how the job ended.
	stopPatience = 10 * time.Second
	// resumeEvery is how often a watch asks for an origin that has stopped.
	resumeEvery = time.Second
)

type adminAddress struct {
	Version int    `json:"version"`
	Addr    string `json:"addr"`
	Secret  string `json:"secret"`
}

// adminJob adds files, unless it revokes the job's telescope, vouches or has a curation.
// It is sent as a gob, because JSON would change the bytes of a path that is not UTF-8.
type adminJob struct {
	station.AddJob
	Revoke bool
	Vouch  bool
	Curate *Curation
	// NotClosed vouches only that the archive has not been closed.
	NotClosed bool
	// Delivered vouches only for the senders and stations that a lost disk may have forgotten.
	Delivered bool
}

// adminLine is one line of the admin API's reply. The last has End set.
type adminLine struct {
	station.AddEvent
	End     bool   `json:"end,omitempty"`
	Failure string `json:"failure,omitempty"`
}

func readAdminAddress(fsys disk.FS) (address adminAddress, err error) {
	data, err := disk.ReadFile(fsys, adminFile, 1<<10)
	if err == nil {
		err = json.Unmarshal(data, &address)
	}
	return address, err
}

// listenOnLastPort tries the last run's port first. If the disk is full, the address file cannot be
// replaced, and commands will still use the old port.
func listenOnLastPort(fsys disk.FS) (net.Listener, error) {
	last, _ := readAdminAddress(fsys)
	addr, _ := netip.ParseAddrPort(last.Addr)
	if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", addr.Port())); err == nil {
		return listener, nil
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

// admits accepts this run's secret, and the last run's for as long as the disk has not taken the new one.
func (a adminAddress) admits(fsys disk.FS, request *http.Request) bool {
	matches := func(secret string) bool {
		return secret != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(jobVersion+secret)) == 1
	}
	if matches(a.Secret) {
		return true
	}
	onDisk, _ := readAdminAddress(fsys)
	return matches(onDisk.Secret)
}

func (o *Origin) serveAdmin(ctx context.Context, r *registrar.Registrar) {
	listener, err := listenOnLastPort(o.cfg.Disk)
	var address adminAddress
	if err == nil {
		defer listener.Close()
		address = adminAddress{1, listener.Addr().String(), rand.Text()}
		data, _ := json.Marshal(address)
		err = disk.WriteFile(r.FS, adminFile, data)
	}
	if err != nil {
		r.Log.Warn("files cannot be added at the origin itself", "err", err)
		return
	}
	var jobs sync.RWMutex // held for reading by each job
	defer jobs.Lock()
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set(versionHeader, jobVersion)
		if given := request.Header.Get("Authorization"); given != "" && !strings.HasPrefix(given, jobVersion) {
			io.Copy(io.Discard, http.MaxBytesReader(w, request.Body, maxJobBytes))
			json.NewEncoder(w).Encode(adminLine{End: true, Failure: errOtherRelease.Error()})
			return
		}
		var job adminJob
		if !address.admits(o.cfg.Disk, request) ||
			gob.NewDecoder(http.MaxBytesReader(w, request.Body, maxJobBytes)).Decode(&job) != nil || !jobs.TryRLock() {
			http.Error(w, "refused", http.StatusForbidden)
			return
		}
		defer jobs.RUnlock()
		io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body has been read
		send := func(line adminLine) {
			json.NewEncoder(w).Encode(line)
			http.NewResponseController(w).Flush()
		}
		emit := func(e station.AddEvent) { send(adminLine{AddEvent: e}) }
		var err error
		job.Private = append(job.Private, o.cfg.Dir)
		if job.Vouch {
			r.Vouch()
		} else if job.NotClosed {
			r.VouchNotClosed()
		} else if job.Delivered {
			err = r.VouchDelivered(request.Context())
		} else if job.Revoke {
			err = r.Revoke(request.Context(), job.Telescope)
			o.awaitSeal(request.Context(), r)
		} else if r.Mux.Standby.Load() {
			err = registrar.ErrStandingBy
		} else if job.Curate != nil {
			err = o.curate(request.Context(), r, *job.Curate, emit)
		} else {
			err = station.Add(request.Context(), job.AddJob, o.cfg.Link, r.Depositor(station.StationTimeout), emit)
		}
		if err != nil && ctx.Err() != nil {
			return // the job has not failed: the origin is stopping
		}
		last := adminLine{End: true}
		if err != nil {
			last.Failure = err.Error()
		}
		if disk.Full(err) {
			last.Failure += "; free some space, or give --receipt a file on another disk"
		}
		send(last)
	})}
	server.MaxHeaderBytes = 4 << 10
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	server.Serve(netutil.LimitListener(listener, maxJobs))
}

// ErrNoOrigin is also the answer while an origin has yet to open its archive.
var ErrNoOrigin = errors.New("no origin runs")

var (
	errOtherRelease = errors.New("nothing was done, because the running origin is another release of umbra than this command: restart the origin with this program, or give the command with the origin's")
	errInterrupted  = errors.New("interrupted: run the same command again to go on")
	// The origin does the watching, so nothing saw the files that came and went while it was away.
	errWatchHadGap = errors.New("the origin was away during the watch: the files that are there now are archived, but any that were removed meanwhile may not be")
)

// AddAtOrigin has the origin that runs on a data folder do a job. A watch outlasts that origin's restarts.
func AddAtOrigin(ctx context.Context, dataDir string, job station.AddJob, emit func(station.AddEvent)) error {
	if err := job.Check(); err != nil {
		return err
	}
	errDown := fmt.Errorf("%w on %s; on another computer use --station", ErrNoOrigin, dataDir)
	job.Archived = map[string]string{}
	run := func() error {
		return runAtOrigin(ctx, dataDir, adminJob{AddJob: job}, errDown, func(e station.AddEvent) {
			if e.Event == "archived" {
				job.Archived[e.Item] = e.SHA256
			}
			emit(e)
		})
	}
	err := run()
	if !job.Watch || err != errInterrupted {
		return err
	}
	job.Resumed = true
	for said := error(nil); err == errInterrupted || err == errDown || err == registrar.ErrStandingBy; {
		if !wait.For(ctx, resumeEvery) {
			return errInterrupted
		}
		if err = run(); err != said && (err == errDown || err == registrar.ErrStandingBy) {
			emit(station.AddEvent{Event: "waiting", Error: err.Error()})
		}
		said = err
	}
	return cmp.Or(err, errWatchHadGap)
}

// RevokeAtOrigin has the origin that runs on a data folder end a telescope's grants.
func RevokeAtOrigin(ctx context.Context, dataDir, telescope string) error {
	return runAtOrigin(ctx, dataDir, adminJob{AddJob: station.AddJob{Telescope: telescope}, Revoke: true}, errNotStarted(dataDir), func(station.AddEvent) {})
}

// VouchAtOrigin gives the origin that runs on a data folder the operator's word that it has missed nothing.
func VouchAtOrigin(ctx context.Context, dataDir string) error {
	return runAtOrigin(ctx, dataDir, adminJob{Vouch: true}, errNotStarted(dataDir), func(station.AddEvent) {})
}

// VouchNotClosedAtOrigin gives that origin only the operator's word that the archive has not been closed.
func VouchNotClosedAtOrigin(ctx context.Context, dataDir string) error {
	return runAtOrigin(ctx, dataDir, adminJob{NotClosed: true}, errNotStarted(dataDir), func(station.AddEvent) {})
}

// VouchDeliveredAtOrigin gives that origin only the operator's word that every sender and station has been run again since a disk was lost.
func VouchDeliveredAtOrigin(ctx context.Context, dataDir string) error {
	return runAtOrigin(ctx, dataDir, adminJob{Delivered: true}, errNotStarted(dataDir), func(station.AddEvent) {})
}

// Vouch is VouchAtOrigin within the origin's process.
func (o *Origin) Vouch() error {
	r := o.registrar.Load()
	if r == nil {
		return errStarting
	}
	r.Vouch()
	return nil
}

func errNotStarted(dataDir string) error {
	return fmt.Errorf("%w on %s; start it first", ErrNoOrigin, dataDir)
}

func runAtOrigin(ctx context.Context, dataDir string, job adminJob, errDown error, emit func(station.AddEvent)) error {
	address, err := readAdminAddress(disk.Dir(filepath.Join(dataDir, Folder)))
	if err != nil {
		return errDown
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(job); err != nil {
		return err
	}
	request, err := http.NewRequest(http.MethodPost, "http://"+address.Addr, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", jobVersion+address.Secret)
	dialled, err := new(net.Dialer).DialContext(ctx, "tcp", address.Addr)
	if err != nil {
		return errDown
	}
	conn := dialled.(*net.TCPConn)
	defer conn.Close()
	// Closing one direction stops the job, and leaves the origin a way to say how it ended.
	defer context.AfterFunc(ctx, func() { conn.CloseWrite(); conn.SetReadDeadline(time.Now().Add(stopPatience)) })()
	request.Write(conn) // if it fails, so does the reading
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err == nil && response.StatusCode == http.StatusForbidden && response.Header.Get(versionHeader) == "" {
		return errOtherRelease
	}
	if err != nil || response.StatusCode != http.StatusOK { // the secret may be the last run's, read just before this run replaced it
		return errDown
	}
	for decoder := json.NewDecoder(response.Body); ; {
		var line adminLine
		switch err := decoder.Decode(&line); {
		case err != nil:
			return errInterrupted
		case line.Failure == registrar.ErrStandingBy.Error():
			return registrar.ErrStandingBy
		case line.Failure != "":
			return errors.New(line.Failure)
		case line.End:
			return nil
		}
		emit(line.AddEvent)
	}
}
