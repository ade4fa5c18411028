// Package timeshift gets the past of the show from other peers, and passes it on to them.
//
// A viewer has at most one parent for the past, on a lane of its own. That peer sends whole chunks under the origin's
// signature, in order, with the upload that the live stream leaves. The parts are:
//
//	holdings  which seconds this peer has, and which of them it may pass on
//	seeker    finding a holder, and taking seconds from it
//	feeder    sharing the spare upload among those who ask
//	indoors   feeding the screens of the same building, which takes no upload
//	market    the offers of holders nearby
//
// Nothing is sent until somebody looks back. Like the tree, the package has no I/O and no clock.
// journal/the-past-from-peers.md has the design.
package timeshift

import (
	"iter"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
)

// roundEvery is how often upload is shared afresh, and a search goes on, while anybody looks back.
const roundEvery = 100 * time.Millisecond

// Store has the bytes of what a peer holds. Its methods must not block or call back into the Node.
type Store interface {
	// Keep offers a verified chunk, and reports whether Load may be asked for it.
	// A full one that was not fetched has also gone to the live player.
	Keep(picture chunk.Picture, c *chunk.Chunk, fetched bool) bool
	// Load asks for a chunk. The driver answers with Node.Loaded or Node.Lost.
	Load(picture chunk.Picture, seq uint64)
}

// Config is what a driver gives a viewer that takes part in the past.
type Config struct {
	Store Store
	// Seconds is the most that the store keeps of each picture.
	Seconds int
	// Answer takes the outcome of each Wish, and must not block or call back into the Node. It is nil if nobody watches here.
	Answer func(Answer)
	// OpenEntry returns the chunk of the full picture that the parts make, if the origin has signed that entry of the archive for them. If it is nil, all such chunks count as forged.
	OpenEntry func(entry []byte, parts [][]byte) (*chunk.Chunk, error)
}

// Wish asks for one second.
type Wish struct {
	wire.PastPlace
	// InHand is how long the player can go on without it.
	InHand time.Duration
	// Small says that the viewer should not take the full picture.
	Small bool
	// Full says that the player can use no other picture.
	Full bool
	// RatherSmall says that it should take the full one only from a holder that has no other.
	RatherSmall bool
	// Wide says that the viewer's line is known to carry the full picture.
	Wide bool
}

// Answer is a verified second, or says why there is none.
type Answer struct {
	Chunk   *chunk.Chunk // nil if no peer gave the second
	Picture chunk.Picture
	// Gap says that the chunk is not the very next of the source, or comes later than the moment that was wanted.
	Gap bool
	// AfterBreak says that the broadcast was off air since the second before, by the holder's word.
	AfterBreak bool
	// Busy says that it is worth asking again. A peer has had no upload to spare, or the player can still wait.
	Busy bool
	// Next is the time of the nearest later second that some peer has. It is zero if there is none, and while Busy.
	Next unit.Instant
}

// Tree is what the Node needs to know of the live trees of both pictures.
type Tree interface {
	// Parents returns the connections to the viewer's live parents, the full picture's first.
	Parents() []*conn.Conn
	// Kin returns the screens next to this one in its building's tree, the one above it first.
	Kin() []identity.ID
	// GivesIndoors reports whether the viewer may feed those.
	GivesIndoors() bool
	// Neighbours returns the other connections on which offers go: to its children that can feed others, or to its server if it has no place.
	Neighbours() iter.Seq[*conn.Conn]
	// Strangers returns other peers to ask when no offer fits: first the servers, and then relays nearby.
	Strangers() []wire.Contact
	// Self returns how others can dial the viewer.
	Self(now unit.Instant) wire.Contact
	// Live returns what the live children take.
	Live(now unit.Instant) Load
	// IsHollow reports whether a peer is a live child that has lent its slot to the past.
	IsHollow(now unit.Instant, id identity.ID) bool
	// KnowsOffAir reports whether the viewer has heard that a chunk was made off air.
	KnowsOffAir(picture chunk.Picture, c *chunk.Chunk) bool
}

// Load is what some children take of an upload.
type Load struct {
	// Rate is what the video takes, and Margin what is kept beside it for children to catch up with.
	Rate, Margin unit.Rate
	// Lent is what the hollow children would take.
	Lent     unit.Rate
	Children int
}

// Node is one viewer's part in the past. It is not safe for concurrent use, and the viewer must be advanced after each call that is given the time.
type Node struct {
	cfg       Config
	node      *local.Node // the full picture's, whose connections and uplink it uses
	tree      Tree
	verifiers [chunk.Pictures]chunk.Verifier

	holdings holdings
	seeker   seeker
	feeder   feeder
	market   market
	roundAt  unit.Instant
}

// New returns a Node that holds nothing yet. The verifier is the full picture's.
func New(cfg Config, node *local.Node, tree Tree, verifier chunk.Verifier) *Node {
	n := &Node{cfg: cfg, node: node, tree: tree, verifiers: [...]chunk.Verifier{verifier, chunk.Small.Verifier(verifier)}}
	n.holdings.most, n.seeker.Node, n.feeder.Node, n.market.Node = cfg.Seconds, n, n, n
	return n
}

// Played takes a chunk of either picture that has come live.
func (n *Node) Played(picture chunk.Picture, c *chunk.Chunk) {
	if n.cfg.Store.Keep(picture, c, false) {
		n.holdings.addPlayed(picture, c)
	}
}

// Archived is a second that the store can read from the archive.
type Archived struct {
	chunk.Moment
	Size     uint32
	Keyframe bool
	// AfterEnd says that the broadcast was ended between the second before and this one.
	AfterEnd bool
}

// SetArchived says which seconds of a picture the replay has, in its order, in place of any earlier word.
func (n *Node) SetArchived(picture chunk.Picture, show []Archived) {
	n.holdings.setArchived(picture, show)
	n.learnRate()
}

// Hold takes a verified second of the replay that has come from a keeper.
func (n *Node) Hold(now unit.Instant, picture chunk.Picture, c *chunk.Chunk) {
	n.market.wantedAt = now
	if n.cfg.Store.Keep(picture, c, true) {
		n.holdings.add(picture, secondOf(c, onAir))
		n.learnRate()
	}
}

// learnRate takes the stream's rate from what is held, if nobody has told it.
func (n *Node) learnRate() {
	if list := n.holdings.lists[chunk.Full]; n.node.Rate == 0 && len(list) >= ahead {
		n.node.Rate = min(rateOf(list), chunk.MaxRate)
	}
}

// Heard takes the newest bulletin and slice of a picture's tree, by which the node learns what was on air. Either may be nil.
func (n *Node) Heard(picture chunk.Picture, bulletin *wire.SignedBulletin, tip *chunk.Slice) {
	n.holdings.hear(picture, bulletin, tip)
}

// Receive reports whether a packet on a connection of either picture's node was for the past.
func (n *Node) Receive(now unit.Instant, c *conn.Conn, p *wire.Packet) bool {
	if m, ok := p.Msg.(*wire.PastOffers); ok {
		n.market.take(now, m)
	}
	switch role := c.Role.(type) {
	case *source:
		n.seeker.receive(now, role, p)
	case *feed:
		n.feeder.receive(now, role, p)
	case nil:
		_, asks := p.Msg.(*wire.AskPast)
		if asks = asks && p.Picture == chunk.Full; asks {
			f := &feed{Conn: c}
			c.Role = f
			n.feeder.receive(now, f, p)
		}
		return asks
	default:
		return false
	}
	return true
}

// Closed says that a connection has closed.
func (n *Node) Closed(c *conn.Conn) {
	switch role := c.Role.(type) {
	case *source:
		n.seeker.closed(role)
	case *feed:
		n.feeder.end(role)
	}
}

// Advance does what is due, and returns when to call it next. The live stream must have been sent first.
func (n *Node) Advance(now unit.Instant) unit.Instant {
	if !n.seeker.active && len(n.feeder.feeds) == 0 && !n.market.open(now) {
		return unit.Never
	}
	if now >= n.roundAt || len(n.feeder.feeds) > 0 && !n.node.MayRelay() {
		n.roundAt = now.Add(roundEvery)
		n.feeder.round(now)
		n.market.round(now)
	}
	return min(n.roundAt, n.seeker.advance(now), n.feeder.sendIndoors(now), n.feeder.send(now))
}

// Want asks for a second, in place of any earlier wish. Config.Answer gets the outcome, perhaps at once.
func (n *Node) Want(now unit.Instant, w Wish) { n.seeker.want(now, w) }

// Stop says that the viewer needs nothing more from other peers. A wish that is open gets no answer.
func (n *Node) Stop(now unit.Instant) { n.seeker.stop(now) }

// Fetching reports whether the viewer is getting the past from others, or trying to, and whether one of them has had no room for it.
func (n *Node) Fetching() (fetching, refused bool) { return n.seeker.active, n.seeker.refused }

// Parent returns the peer that sends this viewer the past, or zero.
func (n *Node) Parent() identity.ID {
	if p := n.seeker.parent; p != nil {
		return p.Peer.ID
	}
	return identity.ID{}
}

// Children returns how many peers get the past from this one.
func (n *Node) Children() int { return len(n.feeder.feeds) }

// Wanted says that a child has begun to look back, so that offers are of use.
func (n *Node) Wanted(now unit.Instant) { n.market.wantedAt = now }

// Loaded answers Store.Load.
func (n *Node) Loaded(picture chunk.Picture, c *chunk.Chunk) { n.feeder.loaded(picture, c.Seq, c) }

// Lost answers Store.Load for a chunk that the store does not have. It has none with a number below oldest either.
func (n *Node) Lost(picture chunk.Picture, seq, oldest uint64) {
	n.holdings.forget(picture, seq, oldest)
	n.feeder.loaded(picture, seq, nil)
}
