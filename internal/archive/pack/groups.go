package pack

// A bright disc is far noisier than the sky around it, and every row crosses both. So runs of tokens are sorted into
// groups by their size, and each group gets codes of its own.

import "slices"

const (
	runTokens = 32
	maxGroups = 16
	// groupSpan is the range of a group's mean tokens. Eight is a factor of two in the misses.
	groupSpan = 6
)

func runsOf(tokens int) int { return (tokens + runTokens - 1) / runTokens }

// chooseGroups gives each run a group, in groups.
func chooseGroups(groups, tokens []byte) []byte {
	var counts [256]int
	for run := range groups {
		sum, some := 0, tokens[run*runTokens:min((run+1)*runTokens, len(tokens))]
		for _, token := range some {
			sum += int(token)
		}
		groups[run] = byte((sum + len(some) - 1) / len(some))
		counts[groups[run]]++
	}
	// The usual run lies in the middle of its group, so that chance alone does not part an even image.
	usual := slices.Index(counts[1:], slices.Max(counts[1:])) + 1
	var groupOf [256]byte
	for mean := 1; mean < len(groupOf); mean++ { // runs with no miss at all have group 0
		groupOf[mean] = byte(min(max((mean-usual+groupSpan/2+maxGroups/2*groupSpan)/groupSpan, 1), maxGroups-1))
	}
	for run, mean := range groups {
		groups[run] = groupOf[mean]
	}
	return groups
}

func validGroups(groups []byte) bool { return len(groups) > 0 && slices.Max(groups) < maxGroups }

// eachRun calls move with each run's place among the tokens, and its place once they are sorted by group. It returns where the groups end.
func eachRun(groups []byte, tokens int, move func(at, sortedAt, length int)) (next [maxGroups]int) {
	length := func(run int) int { return min(runTokens, tokens-run*runTokens) }
	for run, group := range groups {
		next[group] += length(run)
	}
	start := 0
	for group, size := range next {
		next[group], start = start, start+size
	}
	for run, group := range groups {
		move(run*runTokens, next[group], length(run))
		next[group] += length(run)
	}
	return next
}
