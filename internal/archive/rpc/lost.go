package rpc

// ListLost asks the origin for the chunks that it counts as lost: up to MaxRecent, in order, after the one given.
// A viewer that has played one gives it back with PassChunk.
var ListLost = Method[ChunkRef, []ChunkRef]{67, smallMessage, MaxRecent*32 + smallMessage, 2, shortTimeout, 0}
