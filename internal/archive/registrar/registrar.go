// Package registrar is the origin's part in the archive. It stores none of it.
// It collects the keepers' acks, signs an entry once three hosts have the
// bytes, and calls the items archived once three holders of every shelf have the
// entry too.
package registrar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/tree/decision"
)

const (
	// A connection costs the origin about 4 kB, so this many a second stay
	// under 300 kbps however many keepers and fetchers there are.
	// A crowd of fetchers uses the whole burst within a second, which costs about 2.5 Mbps.
	connectionsPerSec, connectionBurst = 8, 48
	// ackLinger keeps the connections to a station's keepers open between its files.
	ackLinger    = 30 * time.Second
	maxAsking    = 16 // holders of one entry at once
	backoffTicks = 7
)

// Archived says that an entry's items are archived. Holders has, for each
// shelf, at least three keepers on different hosts.
type Archived struct {
	Entry   *catalogue.Entry
	Holders [][]*placement.Keeper
}

// Registrar is safe for concurrent use.
type Registrar struct {
	*membership.Node
	// RoomShort, if set before Run, reports whether the tree is short of room for viewers.
	RoomShort func() bool
	// Trusted, if set before Run, are keepers of which one must acknowledge each shelf.
	Trusted []identity.Key
	// Decisions, if set before Run, returns the origin's, which may be ahead of the catalogue.
	Decisions func() decision.Set
	inherited inherited
	// Losses, if set before Run, counts the chunks that never reached the archive and that the registrar does not know of.
	Losses func() (lost, dropped int64)

	// ackEndpoint calls keepers from a port that none of them has ever sent to, so their routers have no
	// mapping for it. An ack that arrives thus also shows that strangers, such as fetchers, can reach the
	// keeper.
	ackEndpoint      *rpc.Endpoint
	closeAckEndpoint func()
	uploader         *upload.Uploader
	archived         func(Archived)
	stream           *stream

	signer
	relay relay

	checkpointer     *checkpointer
	lostDisk         bool        // at the start
	stayedOn         bool        // its BootNote was whole at the start, and the break was brief
	lossWatched      atomic.Bool // a peer or the operator answers for the time since the last checkpoint of a run that the disk lacks
	recovering       atomic.Bool // from that
	diskCheck        diskCheck
	grantsHeld       atomic.Bool // see grantsHeldFile
	unwatched        atomic.Bool // see unwatched.go
	takenAsWhole     atomic.Bool // on the operator's word, at either origin
	notClosed        atomic.Bool // see VouchNotClosed
	notClosedEarlier bool        // the disk had notClosedFile at the start
	breaks           breaks
	witnesses        witnesses
	memory           memory
	unwritten        unwritten
	duty             duty
	partner          partner
	parted           parted
	readings         readings
	backlog          backlog
	debts            debts
	ownWords         ownWords

	unannounced  unannounced
	interrupted  []signedAt // only finishInterrupted uses it, once the registrar runs
	unconfirmed  unconfirmed
	survey       atomic.Pointer[Status]
	rollCall     rollCall
	refusedBytes atomic.Int64 // the largest shelf that too few keepers would take, until three can
}

// Open reads what is on disk. Chunks come through feed.
func Open(ctx context.Context, cfg membership.Config, feed *Feed, archived func(Archived)) (*Registrar, error) {
	var err error
	bare := cfg.FS
	if cfg.FS, err = feed.open(ctx, cfg.FS); err != nil {
		return nil, err
	}
	if err := feed.oweEarlierAside(bare); err != nil {
		cfg.Log.Warn("video that an earlier release has set aside cannot be marked, so this run owes all that is set aside", "err", err)
	}
	lostDisk, err := markLostDisk(cfg)
	if err != nil {
		return nil, err
	}
	node, err := membership.Open(ctx, cfg, func() int64 { return math.MaxInt64 })
	if err != nil {
		return nil, err
	}
	r := &Registrar{Node: node, archived: archived, lostDisk: lostDisk, uploader: upload.NewUploader(node.Endpoint, nil, backoffTicks*cfg.Tick)}
	r.survey.Store(new(Status))
	r.recovering.Store(lostDisk)
	node.Freshness.Current, node.Freshness.Confirm = r.isCurrent, r.confirm
	r.readings.wanted = make(chan struct{}, 1)
	if r.Mux.Standby.Store(cfg.Standby); !node.Fresh && !cfg.Standby {
		r.duty.term.Add(1)
	}
	r.relay.turn = make(chan struct{}, 1)
	r.stream = newStream(r, feed)
	if err := r.recallUnannounced(); err != nil {
		r.Log.Warn("the catalogue cannot be read, so the count of archived chunks may be a few too high", "err", err)
	}
	r.interrupted = r.recallInterrupted()
	if err := r.inherited.load(r.FS); err != nil {
		r.Log.Warn("the first origin's trusted keepers are unknown until it is heard", "err", err)
	}
	if r.ackEndpoint, r.closeAckEndpoint, err = node.Endpoint.OnNewPort(ackLinger); err != nil {
		return nil, err
	}
	if err := r.backlog.load(r.FS); err != nil {
		r.Log.Warn("the chunks that wait at the other origin are not counted until it is heard", "err", err)
	}
	if err := r.debts.load(r.FS); errors.Is(err, fs.ErrNotExist) {
		r.awaitEarlierSenders()
	} else if err != nil {
		r.Log.Warn("it is unknown which senders and stations had not finished before this start", "err", err)
	}
	r.partner.earlier = cfg.Standby || r.backlog.state.Run != 0
	r.checkpointer = newCheckpointer(node, &r.recovering, r.isUnwatched, r.partner.earlier)
	r.measureBreak(feed)
	r.recall(feed.BootNote, feed.Folder)
	r.stayedOn = r.hasOwnHistory() && r.breakWasBrief()
	r.noteForgottenAtStart()
	r.unwatched.Store(r.beginsUnwatched())
	r.unwritten.noted = catalogue.Heads{}
	r.recallUnwritten(false)
	r.beginDiskCheck()
	r.checkpointer.begin(r.unknownAfter, r.unannounced.unfinished, r.noteDebts)
	r.notClosedEarlier = hasMark(r.FS, notClosedFile)
	r.grantsHeld.Store(hasMark(r.FS, grantsHeldFile))
	rpc.Register.Handle(node.Mux, r.answerRegister)
	rpc.RegisterForOther.Handle(node.Mux, r.answerRegisterForOther)
	node.Arriving = r.hintHolders // or a survey could find the shelf before its holders
	node.Added = r.unconfirmed.arrived
	r.servePartner()
	r.serveDebts()
	r.stream.serveViewers()
	rpc.Confirm.Handle(node.Mux, r.answerConfirm)
	rpc.ReportFull.Handle(node.Mux, r.answerReportFull)
	rpc.CheckGrant.Handle(node.Mux, func(_ context.Context, from rpc.Contact, grant catalogue.Grant) (catalogue.RunID, error) {
		if _, err := r.Catalogue.Admit(grant, from.Key); err != nil {
			return 0, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		}
		if r.Closed() {
			return 0, ErrClosed
		}
		return r.checkpointer.runID(), nil
	})
	return r, nil
}

// Run works until ctx ends, with the caller's tasks beside its own.
func (r *Registrar) Run(ctx context.Context, tasks ...func(context.Context)) error {
	defer r.closeAckEndpoint()
	// The limit is per tick, so that it scales with everything else in tests.
	admit := rpc.NewConnectionRate(connectionsPerSec*membership.DefaultTick.Seconds()/r.Tick.Seconds(), connectionBurst)
	return r.Node.Run(ctx, admit, append(tasks, r.stream.run, r.stream.retry, r.watch, r.callRoll, r.checkpointer.run, r.recoverHistory, r.catchUp, r.keepInTouch, r.readPartner,
		r.followPartner, r.keepDebts, r.seekForgottenDebts, r.stream.dropOffAir, r.askHolders, r.coverByKeepers, r.readWhenWanted, r.settleDoubts, r.stayAwake, r.watchForPauses, r.watchWitnesses, r.watchStations, r.finishInterrupted, r.secureEndedRuns)...)
}

// depositor adds from the origin itself, within the upload that live traffic leaves.
func (r *Registrar) depositor(timeout time.Duration) *upload.Depositor {
	return &upload.Depositor{Uploader: r.uploader, Index: remoteIndex{r.Node}, Pause: r.Tick / 3, Timeout: timeout,
		Register: func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
			return r.register(ctx, e, 0, func() error { return nil })
		},
		ReportFull: func(_ context.Context, size int64) { r.noteRefused(size) },
		OriginRun:  func(context.Context) catalogue.RunID { return r.checkpointer.runID() },
		Counts:     func(k *placement.Keeper) bool { return k.Machine != r.Machine && r.Network.Counts(k.Addr) }}
}

// remoteIndex is the origin's index without the keepers on its own machine.
type remoteIndex struct{ *membership.Node }

func (n remoteIndex) Locate(ctx context.Context, ids []store.ShortID, sample int) ([]*placement.Keeper, [][]*placement.Keeper, error) {
	present, holders, err := n.Node.Locate(ctx, ids, sample)
	return placement.Only(present, func(k *placement.Keeper) bool { return k.Machine != n.Machine }), holders, err
}

// checkAck checks an ack, and returns its sender if that counts as a host. The
// address is the one at which it answered, not one that anybody claimed.
func (r *Registrar) checkAck(from rpc.Contact, ack rpc.Ack) (store.ID, *placement.Keeper) {
	id, machine, err := ack.Open(from.Key, r.Self)
	if err != nil || from.Key == r.Self || machine == r.Machine || !r.Network.Counts(from.Addr) || r.Roster.Distrusted(r.Now(), from.Key) {
		return id, nil
	}
	return id, r.hostAt(from, machine)
}

// hostAt describes a keeper that has answered, as far as the count of hosts needs.
func (r *Registrar) hostAt(c rpc.Contact, machine placement.Machine) *placement.Keeper {
	k := &placement.Keeper{Key: c.Key, Addr: c.Addr, Machine: machine}
	if known := r.Roster.Record(c.Key); known != nil {
		k.OtherAddr = known.InOtherFamily(c.Addr.Addr())
	}
	return k
}

// collect asks the holders that an entry names for their acks.
func (r *Registrar) collect(ctx context.Context, e *catalogue.Entry) [][]*placement.Keeper {
	asks := map[rpc.Contact][]store.ID{}
	var asked []rpc.Contact
	for _, s := range e.Shelves {
		for _, h := range s.Holders {
			c := rpc.Contact{Key: h.Key, Addr: h.Addr}
			if asks[c] = append(asks[c], s.ID); len(asks[c]) == 1 {
				asked = append(asked, c)
			}
		}
	}
	type claim struct {
		from rpc.Contact
		id   store.ID
	}
	acked := map[claim]*placement.Keeper{}
	var mu sync.Mutex
	group := task.NewGroup(ctx)
	group.SetLimit(maxAsking)
	for _, from := range asked {
		ids := asks[from]
		group.Go(func() {
			acks, _ := rpc.Acknowledge.Call(ctx, r.ackEndpoint, from, ids)
			for _, ack := range acks[:min(len(acks), len(ids))] {
				id, k := r.checkAck(from, ack)
				mu.Lock()
				acked[claim{from, id}] = k
				mu.Unlock()
			}
		})
	}
	group.Wait()
	holders := make([][]*placement.Keeper, len(e.Shelves))
	for i, s := range e.Shelves {
		for _, h := range s.Holders {
			if k := acked[claim{rpc.Contact{Key: h.Key, Addr: h.Addr}, s.ID}]; k != nil {
				holders[i] = append(holders[i], k)
			}
		}
		holders[i] = r.hostsOf(holders[i])
	}
	return holders
}

// register archives an entry. place is as for versions.assign. Collecting the acks takes time, so allowed is asked just before the signing.
func (r *Registrar) register(ctx context.Context, e *catalogue.Entry, place int64, allowed func() error) (reply rpc.RegisterReply, err error) {
	if err := e.Validate(); err != nil {
		return reply, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	if r.Closed() {
		return reply, ErrClosed
	}
	holders := r.collect(ctx, e)
	for i, keepers := range holders {
		for _, k := range keepers {
			r.Hint(k.Key, e.Shelves[i].ID)
		}
	}
	if reply.NeedsTrusted = slices.ContainsFunc(holders, r.lacksTrusted); reply.NeedsTrusted {
		reply.Trusted = r.TrustedKeepers()
	} else if hasQuorum(holders) {
		if err := allowed(); err != nil {
			return reply, err
		}
		if reply.Withdrawn, err = r.withdrawnWithRivals(e); err != nil || len(reply.Withdrawn) > 0 {
			return reply, err
		}
		signed, err := r.sign(e, place, holders)
		if err != nil {
			return reply, err
		}
		for i := range holders {
			holders[i] = holders[i][:len(e.Shelves[i].Holders)] // only those that the entry names are bound to keep the shelf
		}
		var archived bool
		if holders, archived = r.conclude(ctx, signed, e, r.replicateEntry(ctx, holders, signed)); archived {
			reply.Entry, reply.Withdrawn, reply.NeedsTrusted = signed, r.Catalogue.Withdrawn(e), r.NeedsTrusted()
		}
	}
	for _, keepers := range holders {
		reply.Holders = append(reply.Holders, asHolders(keepers))
	}
	return reply, nil
}

func asHolders(keepers []*placement.Keeper) (holders []catalogue.Holder) {
	for _, k := range keepers[:min(len(keepers), catalogue.MaxHolders)] {
		holders = append(holders, catalogue.Holder{Key: k.Key, Addr: k.Addr})
	}
	return holders
}
