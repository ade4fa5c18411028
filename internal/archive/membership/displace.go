package membership

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/net/identity"
)

// A keeper that loses its disk also loses its key, and returns under a new one. Its old record would go on
// counting, as if the keeper were only switched off for the night. So if two keys share an address or a
// machine, they are rivals: both are called, and one that stays silent while the other answers stops
// counting.

// The wait between checks of a rival starts at retry, and doubles up to maxDoublings times.
const maxDoublings = 5

// Rivals returns at most the given number of groups of rivals that are due to be called. In each group,
// one keeper was heard from within lately, and one has just started or moved, or is silent and still
// counts.
func (r *Roster) Rivals(now, lately, retry time.Duration, most int) (groups [][]*Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	counted := func(m *member) bool { return m.record.Open && !m.displaced() }
	alive := func(m *member) bool { return !m.failing && now-m.heard < lately }
	hosts := map[netip.Addr][]*member{}
	for _, m := range r.list {
		if counted(m) {
			hosts[m.record.Addr.Addr()] = append(hosts[m.record.Addr.Addr()], m)
		}
	}
	for _, m := range r.list {
		near := hosts[m.record.Addr.Addr()]
		if len(near) < 2 || len(groups) == most || !counted(m) || m.rivalChecks > 0 && (alive(m) || now < m.nextRivalCheck) || !r.counts(m.record.Addr) {
			continue
		}
		near = slices.DeleteFunc(slices.Clone(near), func(other *member) bool { return !placement.Rival(&m.record.Keeper, &other.record.Keeper) })
		if len(near) < 2 || !slices.ContainsFunc(near, alive) {
			continue
		}
		var group []*Record
		for _, other := range near {
			other.nextRivalCheck, group = now+retry<<min(other.rivalChecks, maxDoublings), append(group, other.record)
			other.rivalChecks++
		}
		groups = append(groups, group[:min(len(group), maxPerHost)])
	}
	return groups
}

// Displace notes that a keeper did not answer a call made at that time, while
// a rival did. Its copies do not count until somebody hears from it again.
func (r *Roster) Displace(called time.Duration, key identity.Key) {
	r.update(key, func(m *member) { m.lostToRival, m.lostAt = true, called })
}

func (m *member) displaced() bool { return m.lostToRival && m.heard <= m.lostAt }
