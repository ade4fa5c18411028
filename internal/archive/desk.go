package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"umbra/internal/archive/disk"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
)

// The desk is where the operator adds files at the origin itself. The running
// origin must do the sending, or it would compete with the stream for the
// uplink. A job names files for it to read and publish, so the desk listens on
// loopback only, and its secret is in the data folder beside the origin's key.
const (
	deskFile    = "desk.json"
	maxJobBytes = 8 << 20
	// maxJobs is also the most connections, as each carries one job. More wait.
	maxJobs = 64
)

type deskAddress struct {
	Version int    `json:"version"`
	Addr    string `json:"addr"`
	Secret  string `json:"secret"`
}

// deskJob adds files, or else revokes the job's telescope.
type deskJob struct {
	station.Job
	Revoke bool `json:",omitempty"`
}

// deskLine is one line of the desk's reply. The last has End set.
type deskLine struct {
	station.Event
	End     bool   `json:"end,omitempty"`
	Failure string `json:"failure,omitempty"`
}

func (o *Origin) serveDesk(ctx context.Context, r *registrar.Registrar) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	var address deskAddress
	if err == nil {
		defer listener.Close()
		address = deskAddress{1, listener.Addr().String(), rand.Text()}
		data, _ := json.Marshal(address)
		err = disk.WriteFile(r.FS, deskFile, data)
	}
	if err != nil {
		r.Log.Warn("files cannot be added at the origin itself", "err", err)
		return
	}
	defer r.FS.Remove(deskFile)
	var jobs sync.RWMutex // held for reading by each job
	defer jobs.Lock()
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var job deskJob
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(address.Secret)) != 1 ||
			json.NewDecoder(http.MaxBytesReader(w, request.Body, maxJobBytes)).Decode(&job) != nil || !jobs.TryRLock() {
			http.Error(w, "refused", http.StatusForbidden)
			return
		}
		defer jobs.RUnlock()
		io.Copy(io.Discard, request.Body) // only then is a hang-up noticed
		send := func(line deskLine) {
			json.NewEncoder(w).Encode(line)
			http.NewResponseController(w).Flush()
		}
		var err error
		if job.Private = append(job.Private, o.cfg.Dir); job.Revoke {
			err = r.Revoke(request.Context(), job.Telescope)
		} else {
			err = station.Add(request.Context(), job.Job, o.cfg.Link, r.Depositor(station.Patience), func(e station.Event) { send(deskLine{Event: e}) })
		}
		last := deskLine{End: true}
		if err != nil {
			last.Failure = err.Error()
		}
		send(last)
	})}
	server.MaxHeaderBytes = 4 << 10
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	server.Serve(netutil.LimitListener(listener, maxJobs))
}

// AddAtOrigin has the origin that runs on a data folder do a job.
func AddAtOrigin(ctx context.Context, dataDir string, job station.Job, emit func(station.Event)) error {
	if err := job.Absolute(); err != nil {
		return err
	}
	return atDesk(ctx, dataDir, deskJob{Job: job}, fmt.Errorf("no origin runs on %s; on another computer use --station", dataDir), emit)
}

// RevokeAtOrigin has the origin that runs on a data folder end a telescope's grants.
func RevokeAtOrigin(ctx context.Context, dataDir, telescope string) error {
	return atDesk(ctx, dataDir, deskJob{station.Job{Telescope: telescope}, true}, fmt.Errorf("no origin runs on %s; start it first", dataDir), func(station.Event) {})
}

func atDesk(ctx context.Context, dataDir string, job deskJob, errDown error, emit func(station.Event)) error {
	var address deskAddress
	data, err := disk.ReadFile(disk.Dir(filepath.Join(dataDir, Folder)), deskFile, 1<<10)
	if err != nil || json.Unmarshal(data, &address) != nil {
		return errDown
	}
	body, _ := json.Marshal(job)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address.Addr, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", address.Secret)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request) // never through a proxy
	if err != nil {
		return errDown
	}
	defer response.Body.Close()
	left := 0 // files that a watch had not archived at its last report
	for decoder := json.NewDecoder(response.Body); ; {
		var line deskLine
		switch err := decoder.Decode(&line); {
		case err != nil && ctx.Err() != nil && job.Watch && left == 0:
			return nil
		case err != nil:
			return errors.New("interrupted: run the same command again to go on")
		case line.Failure != "":
			return errors.New(line.Failure)
		case line.End:
			return nil
		}
		if line.Left != nil {
			left = *line.Left
		}
		emit(line.Event)
	}
}
