package catalogue

import (
	"strconv"
	"strings"
)

// ParseChunkName reads what ChunkName returns.
func ParseChunkName(name string) (run, seq uint64, ok bool) {
	number, suffix, _ := strings.Cut(name, "-")
	seq, badSeq := strconv.ParseUint(number, 10, 64)
	run, badRun := strconv.ParseUint(suffix, 16, 64)
	return run, seq, badSeq == nil && badRun == nil
}
