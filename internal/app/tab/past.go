//go:build js

package main

import (
	"syscall/js"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/timeshift"
)

// keptSeconds is what past/store.js keeps.
const keptSeconds = 900

// pastStore is the node's timeshift.Store. The page has the chunks, in the browser's storage.
type pastStore struct{ *node }

func (n *node) pastConfig() *timeshift.Config {
	return &timeshift.Config{Store: pastStore{n}, Seconds: keptSeconds, Answer: n.postFetched, OpenEntry: func(entry []byte, parts [][]byte) (*chunk.Chunk, error) {
		return archived.ChunkOf(n.broadcast, entry, parts)
	}}
}

// Keep leaves out what only other peers would want, unless the page relays.
func (s pastStore) Keep(picture chunk.Picture, c *chunk.Chunk, fetched bool) bool {
	if picture == chunk.Full && !fetched {
		return true // the page gets it to play
	}
	if s.limit == 0 && s.relaying.verdict.Relays() {
		postChunk("keep-beside", mixer.Pick{Chunk: c, Picture: picture}, object{})
		return true
	}
	return !fetched
}

func (pastStore) Load(picture chunk.Picture, seq uint64) {
	post("load", object{"seq": seq, "picture": picture.String()}, nil)
}

// postChunk sends the page a chunk with its signed header, as a Kept of tools/jscheck/tab.d.ts.
func postChunk(kind string, c mixer.Pick, message object) {
	message["seq"], message["picture"], message["timeMs"] = c.Seq, c.Picture.String(), milliseconds(c.Time)
	message["keyframe"], message["afterEnd"], message["signed"] = isKeyframe(c), c.AfterEnd, arrayOf(c.SignedHeader())
	if message["archived"] = c.Entry != ""; c.Entry != "" {
		message["signed"] = arrayOf([]byte(c.Entry))
	}
	post(kind, message, c.Bytes())
}

func (n *node) postFetched(a timeshift.Answer) {
	message := object{"wish": n.wish, "busy": a.Busy}
	if a.Chunk != nil {
		postChunk("fetched", mixer.Pick{Chunk: a.Chunk, Picture: a.Picture, AfterEnd: a.AfterBreak}, message)
		return
	}
	message["nextMs"] = milliseconds(a.Next.Add(time.Millisecond - 1))
	post("fetched", message, nil)
}

func pictureOf(message js.Value) chunk.Picture {
	if message.Get("picture").String() == chunk.Small.String() {
		return chunk.Small
	}
	return chunk.Full
}

func seqOf(message js.Value) uint64 { return uint64(message.Get("seq").Float()) }

func durationOf(ms js.Value) time.Duration { return time.Duration(ms.Float()) * time.Millisecond }

// obeyPast carries out "look-back", "fetch", "hold" or "loaded".
func (n *node) obeyPast(now unit.Instant, message js.Value) {
	switch full := n.viewer.Full; message.Get("kind").String() {
	case "look-back":
		on := message.Get("on").Bool()
		if full.LookBack(on); !on {
			full.Past().Stop(now)
		}
	case "fetch":
		at := chunk.Moment{Seq: seqOf(message), Time: unit.Instant(durationOf(message.Get("timeMs")))}
		n.wish = message.Get("wish").Int()
		full.LookBack(true)
		n.viewer.WantPast(now, wire.PastPlace{Moment: at, Picture: pictureOf(message)}, durationOf(message.Get("inHandMs")))
	case "hold":
		head, rest := archived.CutHead(bytesOf(message.Get("bytes")))
		if c, err := archived.OpenChunk(n.broadcast, pictureOf(message), head, rest); err == nil {
			full.Past().Hold(now, pictureOf(message), c)
		}
	case "loaded":
		if c := loadedChunk(message); c != nil {
			full.Past().Loaded(pictureOf(message), c)
			return
		}
		full.Past().Lost(pictureOf(message), seqOf(message), uint64(message.Get("oldest").Float()))
	}
}

// loadedChunk returns what the page has read from its store, or nil. The peer that gets it checks it.
func loadedChunk(message js.Value) *chunk.Chunk {
	if !message.Get("signed").Truthy() {
		return nil
	}
	signed, data := bytesOf(message.Get("signed")), bytesOf(message.Get("bytes"))
	if message.Get("archived").Truthy() {
		return &chunk.Chunk{Header: chunk.Header{Seq: seqOf(message), Size: uint32(len(data))}, Parts: [][]byte{data}, Entry: string(signed)}
	}
	c, err := chunk.SignedHeader(signed).Claimed()
	if err == nil {
		c.Parts = [][]byte{data}
	}
	return c
}
