package station

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

const (
	keyFileVersion  = 1
	maxKeyFileBytes = 64 << 10
	// StationTimeout is how long a station goes on without progress before it gives up.
	StationTimeout = 2 * time.Minute
	reportTimeout  = 2 * time.Second
	// originTimeout is how long a job that may need no origin waits to learn its run.
	originTimeout = 2400 * time.Millisecond
	keeperBackoff = 20 * time.Second
)

// Credentials is what the operator gives a station: a key, and the origin's
// grant for it. It is a secret.
type Credentials struct {
	Link      invite.Link
	Telescope string
	Key       ed25519.PrivateKey
	Grant     catalogue.Grant
}

type keyFile struct {
	Version int    `json:"umbra_station"`
	Link    string `json:"link"`
	Seed    []byte `json:"secret"`
	Grant   []byte `json:"grant"`
}

// Authorise makes a key file for one telescope's station.
func Authorise(origin ed25519.PrivateKey, link invite.Link, telescope string) ([]byte, error) {
	if err := catalogue.CheckTelescope(telescope); err != nil {
		return nil, err
	}
	if !link.Key.Equal(origin.Public()) {
		return nil, errors.New("the link is of another broadcast than this origin's")
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(keyFile{keyFileVersion, link.String(), key.Seed(), catalogue.NewGrant(origin, identity.KeyOf(key), telescope)}, "", "\t")
	return append(data, '\n'), err
}

// ReadCredentials reads a key file.
func ReadCredentials(path string) (Credentials, error) {
	data, err := disk.ReadFile(disk.Dir(filepath.Dir(path)), filepath.Base(path), maxKeyFileBytes)
	if err != nil {
		return Credentials{}, err
	}
	a, err := ParseCredentials(data)
	if err != nil {
		return a, fmt.Errorf("%s: %w", path, err)
	}
	return a, nil
}

// ParseCredentials checks a key file's grant against the key in its link.
func ParseCredentials(data []byte) (a Credentials, err error) {
	var f keyFile
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil || json.Unmarshal(data, &f) != nil || disk.Later(f.Version, keyFileVersion) || len(f.Seed) != ed25519.SeedSize {
		return a, errors.New("not a station file of format 1: the operator makes one with 'umbra archive authorise'")
	}
	a.Key, a.Grant = ed25519.NewKeyFromSeed(f.Seed), f.Grant
	if a.Link, err = invite.Parse(f.Link); err != nil {
		return a, err
	}
	a.Telescope, err = a.Grant.Telescope(identity.Key(a.Link.Key), identity.KeyOf(a.Key))
	return a, err
}

// Depositor adds through a client that has the station's key.
func (a Credentials) Depositor(remote *client.Remote) *upload.Depositor {
	remote.Timeout = time.Second  // new files wait behind a search, so it must not wait for silent keepers to return
	remote.TwoHostsSuffice = true // a file that a list lacks is only added again
	var given places
	var d *upload.Depositor
	d = &upload.Depositor{
		Uploader: upload.NewUploader(remote.Endpoint, a.Grant, keeperBackoff), Index: resolving{remote}, Suggest: remote.Suggest, Pause: time.Second, Timeout: StationTimeout,
		SearchOrigin: remote.SearchOrigin,
		Counts:       func(k *placement.Keeper) bool { return remote.Network.Counts(k.Addr) },
		OriginRun: func(ctx context.Context) catalogue.RunID {
			ctx, cancel := task.WithTimeout(ctx, originTimeout)
			defer cancel()
			run, _ := callOrigin(ctx, remote, rpc.CheckGrant, a.Grant)
			return run
		},
		Register: func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
			return atOrigin(ctx, remote, func(origin rpc.Contact) (rpc.RegisterReply, error) {
				return given.register(ctx, a.Grant, *e, d.Placed, func(ctx context.Context, request rpc.RegisterRequest) (rpc.RegisterReply, error) {
					request.Revert = d.Revert
					return rpc.Register.Call(ctx, remote.Endpoint, origin, request)
				})
			})
		},
		ReportFull: func(ctx context.Context, size int64) {
			ctx, cancel := task.WithTimeout(ctx, reportTimeout)
			defer cancel()
			callOrigin(ctx, remote, rpc.ReportFull, rpc.FullReport{Grant: a.Grant, Size: size}) // the next try reports again
		},
		ReportDebt: func(ctx context.Context, word rpc.Debt) error {
			request, err := callOrigin(ctx, remote, rpc.ReportAdding, rpc.AddingReport{Grant: a.Grant, Debt: word})
			d.PassOn(request)
			return err
		},
		CheckGrant: func(ctx context.Context) error {
			_, err := callOrigin(ctx, remote, rpc.CheckGrant, a.Grant)
			return err
		},
	}
	return d
}

// callOrigin calls the origin at the first of its addresses that answers.
func callOrigin[Request, Reply any](ctx context.Context, remote *client.Remote, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	return atOrigin(ctx, remote, func(origin rpc.Contact) (Reply, error) { return method.Call(ctx, remote.Endpoint, origin, request) })
}

func atOrigin[Reply any](ctx context.Context, remote *client.Remote, call func(origin rpc.Contact) (Reply, error)) (reply Reply, err error) {
	if !remote.Network.KnowsOrigin() {
		remote.FindOrigin(ctx) // it asks at all addresses at once, so a dead one costs no time
	}
	err = remote.Network.AtOrigin(fmt.Errorf("%w: the link names no origin", rpc.ErrRefused), func(origin rpc.Contact) (err error) {
		reply, err = call(origin)
		return err
	})
	resolving{remote}.after(ctx, err)
	return reply, err
}

// resolving looks the link's names up again after each failure, so that a long
// job follows the origin and the keepers to new addresses.
type resolving struct{ *client.Remote }

func (r resolving) after(ctx context.Context, err error) {
	if err != nil && !upload.IsFinal(err) {
		r.Network.Resolve(ctx, r.Endpoint.Socket)
	}
}

func (r resolving) Locate(ctx context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, holders, err := r.Remote.Locate(ctx, ids, sample)
	r.after(ctx, err)
	return present, holders, err
}
