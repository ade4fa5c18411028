// Package archive keeps everything shown, and every raw frame, on the peers' disks. A process uses
// it through Origin, Peer or Client. The work is done by the packages below, each of which imports
// only those above it in this list:
//
//	store       shelves on one disk, and their halves
//	catalogue   what the archive holds: entries signed by the origin
//	placement   which keepers get copies, how many, and when to repair; it does no I/O
//	rpc         the calls between peers
//	membership  which keepers exist and what they hold, kept in sync by gossip
//	frame       reading FITS and SER files
//	client      finding and fetching items
//	upload      sending shelves to keepers
//	station     adding a telescope's files, and receipts
//	edition     a fixed, citable list of files
//	keeper      a peer that stores, serves and repairs; only keeper/deletion deletes a shelf
//	registrar   the origin's part: it collects acks and signs entries
//
// Some words are used throughout:
//
//	shelf    up to 64 MiB that are stored together, and sent in pieces of 256 KiB
//	half     one of three parts of a shelf, any two of which give it back
//	entry    the origin's signed statement that some files are archived, and on which shelves
//	listed   a shelf that some entry names
//	roster   one peer's list of the keepers, with the shelves that each claims to hold
//	present  a keeper that is reachable and was heard from recently
//	steady   a keeper that stays on at night
//	tick     one round of gossip, 3 s unless there are many keepers
//
// docs/archive-format.md gives the formats and the invariants.
package archive

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/clock"
	"umbra/internal/base/disk"
	"umbra/internal/base/health"
	"umbra/internal/base/machine"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/internal/tree/decision"
)

// Folder is the archive's place in a data folder.
const Folder = "archive"

// Conduct is how a keeper treats its shelves. Tests replace it to make a keeper lie.
type Conduct = keeper.Conduct

// Config is what a process gives its archive.
type Config struct {
	Dir string // the data folder
	// Disk, if set, is used in place of the archive's folder in Dir.
	Disk disk.FS
	// TempDir, if set, is where an origin keeps one small file that must not be restored along with Dir.
	TempDir string
	// CheckDir, if set, fails while the data folder's drive is away.
	CheckDir func() error
	// Transport must not have been used. Its owner closes it after Run returns.
	Transport *quic.Transport
	// TCP, if set, carries pieces between peers that have fast lines.
	TCP rpc.TCP
	// Shelter is set for an origin that stays behind its servers.
	Shelter rpc.Shelter
	// Guest, if set, is served on the same port.
	Guest *rpc.Guest
	Key   ed25519.PrivateKey
	Link  invite.Link
	// Strangers, if set, returns addresses that have reached the socket since the last call, and that it had never written to.
	Strangers func() []netip.Addr
	// WroteTo, if set, is false only for addresses that the socket has never written to.
	WroteTo func(netip.Addr) bool
	// KeepBytes is a peer's pledge. With none it only browses.
	KeepBytes int64
	// FilesBeside is how many small files the data folder has outside the archive. They count towards the pledge.
	FilesBeside int
	// Spare, if set, gives the Mbps that live traffic leaves over, or 0 if unknown.
	Spare  func() float64
	Health *health.Set
	Log    *slog.Logger
	// Fresh says that the origin has just made its key, so it has nothing to catch
	// up on. It means nothing for a peer.
	Fresh bool
	// Standby says that the origin begins by standing by for another.
	Standby bool
	// Trusted are keepers of which one must have each item before the origin calls it archived.
	Trusted []identity.Key
	// Decisions, if set, returns an origin's. Without Trusted, it goes by the keepers that those name.
	Decisions func() decision.Set
	// RoomShort, if set, tells the origin whether the tree is short of room for viewers.
	RoomShort func() bool
	// Archived is called on the origin for each item, from many goroutines.
	Archived func(Event)
	// Conduct, if set, replaces a keeper's honest one.
	Conduct Conduct
	// ClockOffset, if set, is added to the wall clock.
	ClockOffset func() time.Duration
	// Uptime replaces that of the computer, and BriefBreak the longest break that an origin answers for. Only tests set them.
	Uptime     func() time.Duration
	BriefBreak time.Duration

	// Machine names the computer, AlwaysOn says that it stays on at night, Tick is the unit of all waits,
	// and BlockBytes that of the drive's room. Only tests set them, to run many hosts and days in one process.
	Machine    string
	AlwaysOn   bool
	Tick       time.Duration
	BlockBytes int64
	// DriveBytes, which only tests set, stands in for drive.Bytes.
	DriveBytes func(folder string) (size, free int64, err error)
}

func (c Config) socket() rpc.Socket {
	if c.Shelter != nil {
		return rpc.Sheltered{Socket: rpc.QUIC{Transport: c.Transport, Guest: c.Guest}, Shelter: c.Shelter}
	}
	return rpc.QUIC{Transport: c.Transport, TCP: c.TCP, Guest: c.Guest}
}

func (c Config) node() (membership.Config, error) {
	if err := c.checkDir(); err != nil {
		return membership.Config{}, err
	}
	var err error
	dir := c.Disk
	if dir == nil {
		dir, err = disk.Make(filepath.Join(c.Dir, Folder))
	}
	if err == nil {
		err = checkOwner(dir, c.Link.Key, c.Link.Key.Equal(c.Key.Public()))
	}
	sum := sha256.Sum256(append([]byte(cmp.Or(c.givenMachine(), machine.ID())), c.Link.Key...))
	return membership.Config{
		FS: dir, Socket: c.socket(), Key: c.Key, Link: c.Link, Log: c.Log, Fresh: c.Fresh, Standby: c.Standby,
		Machine: placement.Machine(sum[:]), Tick: cmp.Or(c.Tick, membership.DefaultTick), ClockOffset: c.ClockOffset,
	}, err
}

// givenMachine returns the machine name that a test has set, so that one computer can act as several. It
// is empty in normal use.
func (c Config) givenMachine() string { return cmp.Or(c.Machine, machine.Given()) }

// alwaysOn reports whether this computer stays on at night. The system's uptime is ignored if a test has
// named the machine.
func (c Config) alwaysOn() bool {
	return c.AlwaysOn || c.givenMachine() == "" && placement.StaysOn(clock.Uptime())
}

// Status is the "archive" part of /status.
type Status struct {
	Role     string `json:"role"`    // origin, keeper or browser
	Link     string `json:"link"`    // empty while no keeper is known
	Keepers  int    `json:"keepers"` // present now
	Items    int64  `json:"items"`
	Bytes    int64  `json:"bytes"`
	CaughtUp bool   `json:"caught_up"`
	// SavedBytes is by how much packing has shortened one copy of all that is stored.
	SavedBytes int64 `json:"saved_bytes"`
	// PushedBytes counts the pieces that it has sent as their source.
	PushedBytes int64 `json:"pushed_bytes"`

	Keeper *keeper.Status `json:"keeper,omitempty"`
	Origin *OriginStatus  `json:"origin,omitempty"`
}

func (s *Status) fill(node *membership.Node) {
	present, _ := node.View(nil)
	items := node.Catalogue.ListedFiles() + node.Catalogue.Totals().Chunks
	s.Link = linkWithKeepers(node.ArchiveLink())
	s.Keepers, s.Items, s.Bytes, s.CaughtUp = len(present), items, node.Catalogue.ListedBytes(), node.Freshness.CaughtUp()
	s.SavedBytes, s.PushedBytes = node.Catalogue.Totals().SavedBytes, node.Endpoint.Pushed()
}

// pageTimeout is how long a page waits to be sure of a list, before it shows it with a warning.
const pageTimeout = 3 * time.Second

// ownSource serves HTTP requests from the peer's own catalogue.
func ownSource(node *membership.Node, local *store.Store) httpSource {
	index := ownIndex{node, &client.Remote{Endpoint: node.Endpoint, Network: node.Network, Timeout: pageTimeout, TwoHostsSuffice: true}}
	return httpSource{
		Remote:  index.remote,
		Fetcher: &client.Fetcher{Endpoint: node.Endpoint, Index: index, Local: local},
		View:    index.view,
		Link:    func(context.Context) (invite.Link, error) { return node.ArchiveLink(), nil },
	}
}

// ownIndex searches the node's own catalogue, and asks other keepers for entries that have not reached it
// yet.
type ownIndex struct {
	*membership.Node
	remote *client.Remote
}

func (o ownIndex) suggestKeepers() {
	present, _ := o.View(nil)
	for _, k := range present {
		o.remote.Suggest(rpc.To(k))
	}
}

// state must be read before the catalogue is.
func (o ownIndex) state(ctx context.Context) rpc.SyncState {
	current := o.Freshness.Confirm != nil && o.Freshness.Confirm(ctx, o.remote.ConfirmPatience())
	state := o.Freshness.SyncState(nil)
	state.Current = current
	return state
}

func (o ownIndex) view(ctx context.Context) (*client.View, error) {
	o.suggestKeepers()
	return o.remote.OwnView(ctx, o.Catalogue, o.state(ctx))
}

func (o ownIndex) Search(ctx context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	o.suggestKeepers()
	return o.remote.SearchBeyond(ctx, client.LocalCatalogue{Searcher: o.Node, SyncState: o.state(ctx), Heads: o.Catalogue.Heads()}, filter, use)
}

// reopenPause is the wait between attempts to open an archive whose disk fails.
const reopenPause = 5 * time.Second

// open keeps trying, so that the stream goes on without the archive until its
// disk is usable. It returns nil if ctx ends first.
func open[Role interface{ Member() *membership.Node }](ctx context.Context, cfg Config, try func(membership.Config) (Role, error)) (none Role) {
	const code = "archive-disk"
	for {
		node, err := cfg.node()
		if err == nil {
			var role Role
			if role, err = try(node); err == nil {
				markOwner(role.Member())
				cfg.Health.Clear(code)
				return role
			}
		}
		cfg.Health.Raise(health.Warning{
			Code: code, Severity: health.Critical, Text: "The archive cannot start: " + err.Error(),
			Advice: "Check that the data folder's drive is mounted, writable and not full.",
		})
		if !wait.For(ctx, reopenPause) {
			return none
		}
	}
}

// Quorum is how many hosts must have an item for it to count as archived.
const Quorum = placement.Quorum

// CheckShelves reads every shelf in a keeper's data folder, and calls damaged for each that is not
// intact. It returns how many shelves there are. The keeper may be running.
func CheckShelves(ctx context.Context, dataDir string, damaged func(shelf string, err error)) (int, error) {
	folder := disk.Dir(filepath.Join(dataDir, Folder))
	ids, err := store.List(folder)
	if err != nil {
		return 0, fmt.Errorf("%s is not a keeper's folder, or its drive is not mounted: %w", dataDir, err)
	}
	for _, id := range ids {
		if ctx.Err() != nil {
			return 0, errors.New("interrupted")
		}
		// A running keeper may have handed it over since the list was made.
		if err := store.Check(folder, id); err != nil && !errors.Is(err, fs.ErrNotExist) {
			damaged(id.String(), err)
		}
	}
	return len(ids), nil
}

// CheckLists is CheckShelves for the catalogue, the roster and the checkpoints. It names files from the data folder.
func CheckLists(dataDir string, damaged func(file string, err error)) {
	folder := disk.Dir(filepath.Join(dataDir, Folder))
	report := func(file string, err error) { damaged(Folder+"/"+file, err) }
	owner, err := readOwner(folder)
	if owner == nil && !errors.Is(err, fs.ErrNotExist) {
		report(ownerFile, cmp.Or(err, errors.New("the file is damaged")))
	}
	catalogue.CheckLogs(folder, membership.SavedHoldings(folder).Heads, report)
	if lost := lostShelves(folder); lost > 0 {
		report("shelves", fmt.Errorf("it lacks %d of those that the keeper last had", lost))
	}
	membership.CheckFiles(folder, owner, report)
}

// lostShelves counts the shelves that a keeper has noted, and its folder lacks. One that is running may be handing
// them over, and notes that within a tick.
func lostShelves(folder disk.FS) int {
	noted := membership.SavedHoldings(folder).Shelves
	before, _ := store.List(folder) // CheckShelves reports that failure
	if noted <= len(before) {
		return 0
	}
	time.Sleep(2 * membership.DefaultTick)
	noted = membership.SavedHoldings(folder).Shelves
	after, _ := store.List(folder)
	return noted - max(len(before), len(after))
}
