package rpc

import "umbra/internal/stream/chunk"

// GetBridged asks the origin for a full chunk, by its number, in whose place the tree has just carried the small one.
var GetBridged = Method[uint64, WholeChunk]{112, smallMessage, chunk.MaxSize + smallMessage, 4, shortTimeout, 1}
