package rpc

import "umbra/internal/stream/chunk"

// ListLost asks the origin for the chunks that it counts as lost: up to MaxRecent, in order, after the one given.
// A viewer that has played one gives it back with GiveBack.
var ListLost = Method[ChunkRef, []ChunkRef]{67, smallMessage, MaxRecent*32 + smallMessage, 2, shortTimeout, 0}

// GiveBack brings the origin a chunk that it has lost. It has several slots, so that one slow caller keeps nobody out.
var GiveBack = Method[WholeChunk, None]{105, chunk.MaxSize + smallMessage, smallMessage, 4, longTimeout, 1}
