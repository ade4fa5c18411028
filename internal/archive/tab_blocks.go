package archive

// A long show's list is given in blocks of ten minutes by the clock, so that a page fetches only those that it plays.
// Blocks go by the dates that the chunks were signed with, as a page's list does, and so are the same at every keeper.

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
)

const (
	blockLength = 10 * time.Minute
	// A block's list reaches blockMargin into the next on each side, where the twins of its chunks may lie.
	blockMargin = time.Minute
	// A show of up to mostUndivided chunks is listed whole.
	mostUndivided = 1200
)

// block is a part of the show.
type block struct {
	Number   int64 `json:"number"` // its start in Unix time, divided by blockLength
	Chunks   int   `json:"chunks"`
	LengthMS int64 `json:"lengthMs"`
}

// outline is a line of JSON before a block's list. It has no blocks if that list is the whole show's.
type outline struct {
	Listed int64   `json:"listed"`
	Blocks []block `json:"blocks"`
}

// blocksOf divides a show, unless it is short or its dates are out of order.
func blocksOf(chunks []catalogue.Item) (blocks []block) {
	if len(chunks) <= mostUndivided {
		return nil
	}
	show, _ := chain.Show(slices.Clone(chunks))
	var length time.Duration
	for i, it := range show {
		number := int64(it.Place().Time) / int64(blockLength)
		if number <= 0 || len(blocks) > 0 && number < blocks[len(blocks)-1].Number {
			return nil
		}
		if len(blocks) == 0 || number > blocks[len(blocks)-1].Number {
			blocks, length = append(blocks, block{Number: number}), 0
		}
		length += lengthOf(show, i)
		last := &blocks[len(blocks)-1]
		last.Chunks, last.LengthMS = last.Chunks+1, length.Milliseconds()
	}
	return blocks
}

// blockList returns the outline, and the list of the first block that has at least the given number, or else of the last.
func (r *screening) blockList(ctx context.Context, number int64) ([]byte, error) {
	s, err := r.show(ctx, listingLife)
	if err != nil {
		return nil, err
	}
	blocks := s.blocks()
	if blocks == nil {
		list, err := r.wholeList(ctx)
		return outline{}.before(list), err
	}
	i := slices.IndexFunc(blocks, func(b block) bool { return b.Number >= number })
	number = blocks[(i+len(blocks))%len(blocks)].Number
	kept, _ := r.blockLists.LoadOrStore(number, new(recent[[]byte]))
	return kept.(*recent[[]byte]).get(listingLife, func() ([]byte, error) {
		var chunks []catalogue.Item
		for _, it := range s.chunks {
			if since := time.Duration(it.Place().Time) - time.Duration(number)*blockLength; since >= -blockMargin && since < blockLength+blockMargin {
				chunks = append(chunks, it)
			}
		}
		list, err := r.listOf(ctx, s, chunks)
		return outline{number, blocks}.before(list), err
	})
}

func (o outline) before(list []byte) []byte {
	line, _ := json.Marshal(o) // it has only numbers
	return slices.Concat(line, []byte{'\n'}, list)
}

// splitOutline reads what outline.before has written.
func splitOutline(answer []byte) (o outline, list []byte, err error) {
	line, list, _ := bytes.Cut(answer, []byte{'\n'})
	err = json.Unmarshal(line, &o)
	return o, list, err
}
