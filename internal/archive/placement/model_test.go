// The model has one goroutine, and is ten times slower under the race detector.
//go:build !race

package placement

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/store"
)

// The model plays 90 days of 1,000 keepers an hour at a time. Every decision is
// this package's; the model supplies only who is on, and how fast copies move.
const (
	modelKeepers = 1000
	modelHours   = 90 * 24
	fileBytes    = 30e6
	sleeperShare = 0.7
	nightHours   = 8
	leavePerDay  = 0.01
	ingestHours  = 56 // six stations at 20 Mbps

	upMbps, downMbps = 2, 6 // what a keeper gives to repair
)

type modelWorld struct {
	files  int    // 100,000 is 3 TB; disks and uplinks scale with it
	zones  [3]int // the hour at which each zone's night begins
	copies int
	// leadHours is how long the keepers have run before the first file; whole days.
	leadHours int
	// raggedHours is how much earlier or later a keeper's night may begin, day by day.
	raggedHours int
	// informed keepers learn from their computer at the start that it stays on.
	// misled is the share of sleepers that it tells so too, because they stop only the keeper.
	informed bool
	misled   float64
}

type modelKeeper struct {
	Keeper
	night     int // -1 if it never sleeps
	late      int // hours, tonight
	on        bool
	gone      bool
	shelves   map[int]bool // whole or half
	sent, got int64        // this hour
	judged    [2]bool      // whether it was last seen as expected, and as steady
}

type modelResult struct {
	lost                 int
	worstHour, worstLate float64 // share that can be fetched: in any hour, and after the third day
	meanShare            float64
	earlyBytes           int64 // copied by keepers until a day after the last file came
	repairBytes          int64 // and from then on
	meanCopies, filled   float64
	halved               float64 // share of files
	fewestOn             int
}

type model struct {
	modelWorld
	modelResult
	policy  Policy
	rng     *rand.Rand
	hour    int
	keepers []*modelKeeper // those gone for good too
	shelves []Shelf
	needy   map[int]bool
	present []*Keeper
	takers  Takers
}

func (m *model) enrol() {
	n := len(m.keepers)
	quota := 20e9 * int64(m.files) / 100_000
	k := &modelKeeper{night: -1, shelves: map[int]bool{}, Keeper: Keeper{
		Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 1), Open: true, Quota: quota, Free: quota - quota/80,
	}}
	binary.BigEndian.PutUint64(k.Key[:], m.rng.Uint64())
	binary.BigEndian.PutUint64(k.Machine[:], uint64(n))
	if m.rng.Float64() < sleeperShare {
		k.night = m.zones[m.rng.IntN(len(m.zones))]
	}
	if m.informed && (k.night < 0 || m.rng.Float64() < m.misled) {
		k.Uptime = SteadyUptime
	}
	m.keepers = append(m.keepers, k)
}

func (m *model) of(k *Keeper) *modelKeeper { return m.keepers[binary.BigEndian.Uint64(k.Machine[:])] }

func (m *model) on(k *Keeper) bool { return m.of(k).on }

func (m *model) store(file int, k *Keeper) {
	m.shelves[file].Holders, m.of(k).shelves[file] = append(m.shelves[file].Holders, k), true
	k.Free -= store.FileBytes(fileBytes)
}

func (m *model) storeHalf(file int, h Half) {
	m.shelves[file].Halves, m.of(h.Keeper).shelves[file] = append(m.shelves[file].Halves, h), true
	h.Free -= store.FileBytes(store.HalfSize(fileBytes))
}

func (m *model) drop(file int, k *Keeper) {
	before := m.shelves[file]
	after := before.Without(k.Key)
	k.Free += int64(len(before.Holders)-len(after.Holders)) * store.FileBytes(fileBytes)
	k.Free += int64(len(before.Halves)-len(after.Halves)) * store.FileBytes(store.HalfSize(fileBytes))
	m.shelves[file] = after
	delete(m.of(k).shelves, file)
}

func (m *model) wakeAndSleep(hour int) {
	m.hour, m.present = hour, m.present[:0]
	for i := 0; i < len(m.keepers); i++ {
		k := m.keepers[i]
		if !k.gone && m.rng.Float64() < leavePerDay/24 {
			k.gone = true
			m.enrol()
		}
		if m.raggedHours > 0 && (hour == 0 || (hour+24-k.night)%24 == 16) {
			k.late = m.rng.IntN(2*m.raggedHours+1) - m.raggedHours
		}
		k.on, k.sent, k.got = !k.gone && (k.night < 0 || (hour+48-k.night-k.late)%24 >= nightHours), 0, 0
		if k.on {
			// Others know its tenure and uptime only from the records that it signs.
			if k.Tenure += k.Silence + time.Hour; k.Silence > 0 {
				k.Uptime = 0
			}
			k.Uptime, k.Silence = k.Uptime+time.Hour, 0
			m.present = append(m.present, &k.Keeper)
		} else {
			k.Silence += time.Hour
		}
		if now := [2]bool{m.policy.Expected(&k.Keeper), m.policy.Steady(&k.Keeper)}; now != k.judged {
			k.judged = now
			for file := range k.shelves {
				m.needy[file] = true
			}
		}
	}
	m.fewestOn, m.takers = min(m.fewestOn, len(m.present)), m.policy.Takers(m.present)
}

func (m *model) draw(candidates, taken []*Keeper, size int64) *Keeper {
	return Choose(candidates, taken, size, m.rng, nil)
}

func (m *model) ingest() {
	for len(m.shelves) < min(m.files, m.files*(m.hour+1)/ingestHours) {
		var first []*Keeper
		for range Quorum {
			k := m.draw(m.present, first, fileBytes)
			if k == nil {
				return // the station waits, and the file is not yet archived
			}
			first = append(first, k)
		}
		file := len(m.shelves)
		m.shelves = append(m.shelves, Shelf{ID: store.ShortID(file), Size: fileBytes})
		for _, k := range first {
			m.store(file, k)
			m.shelves[file].Acknowledgers = m.shelves[file].Acknowledgers.With(k.Key)
		}
		m.needy[file] = true
	}
}

// halvesOn returns a keeper that is on for each kind of half that has one.
func (m *model) halvesOn(s Shelf) (keepers []*Keeper) {
	for kind := range store.HalfKinds {
		if i := slices.IndexFunc(s.Halves, func(h Half) bool { return h.Kind == kind && m.on(h.Keeper) }); i >= 0 {
			keepers = append(keepers, s.Halves[i].Keeper)
		}
	}
	return keepers
}

func (m *model) fetchable(s Shelf) bool {
	return slices.ContainsFunc(s.Holders, m.on) || len(m.halvesOn(s)) >= 2
}

func (m *model) repair() {
	type need struct {
		file int
		Verdict
	}
	var needs []need
	for file := range m.needy {
		s := m.shelves[file]
		if v := m.policy.Judge(s.Holders, s.Halves...); v.Short == 0 && v.Cover >= fullCover {
			delete(m.needy, file)
		} else if m.fetchable(s) {
			needs = append(needs, need{file, v})
		}
	}
	slices.SortFunc(needs, func(a, b need) int { return cmp.Or(a.Margin()-b.Margin(), a.file-b.file) })
	for _, n := range needs {
		if k := m.policy.Restorer(m.shelves[n.file]); k != nil {
			m.carryOut(n.file, Plan{Wholes: []*Keeper{k}})
		}
		m.carryOut(n.file, m.policy.Plan(m.shelves[n.file], m.takers, m.draw))
	}
}

// carryOut does as much of a plan as this hour's lines allow, and reports whether that is all.
func (m *model) carryOut(file int, plan Plan) bool {
	for _, h := range plan.Halves {
		bytes := int64(fileBytes)
		if h.Kind != store.Parity && slices.ContainsFunc(m.shelves[file].Holders, m.on) {
			bytes /= 2
		}
		if !m.send(file, bytes, h.Keeper) {
			return false
		}
		m.storeHalf(file, h)
	}
	for _, k := range plan.Wholes {
		if !m.send(file, fileBytes, k) {
			return false
		}
		m.store(file, k)
	}
	return true
}

// send charges a transfer to one holder, or else to the keepers of two halves.
// It reports whether their lines and the receiver's have that much left this hour.
func (m *model) send(file int, bytes int64, to *Keeper) bool {
	hourly := func(mbps int64) int64 { return max(fileBytes, mbps*1e6/8*3600*int64(m.files)/100_000) }
	sources, need := Only(m.shelves[file].Holders, m.on), int64(1)
	if len(sources) == 0 {
		sources, need = m.halvesOn(m.shelves[file]), 2
	}
	sources = Only(sources, func(k *Keeper) bool { return m.of(k).sent+bytes/need <= hourly(upMbps) })
	if int64(len(sources)) < need || m.of(to).got+bytes > hourly(downMbps) {
		return false
	}
	for _, k := range sources[:need] {
		m.of(k).sent += bytes / need
	}
	if m.of(to).got += bytes; m.hour >= ingestHours+24 {
		m.repairBytes += bytes
	} else {
		m.earlyBytes += bytes
	}
	return true
}

func (m *model) trimAndCount() {
	fetchable := 0
	for file := range m.shelves {
		// A keeper looks at each shelf often, but every few hours is enough here.
		if (file+m.hour)%5 == 0 {
			if k, plan := m.policy.NextToDrop(m.shelves[file], m.takers, m.draw); k != nil && m.carryOut(file, plan) {
				m.drop(file, k)
				m.needy[file] = true
			}
		}
		if m.fetchable(m.shelves[file]) {
			fetchable++
		}
	}
	share := float64(fetchable) / float64(len(m.shelves))
	m.worstHour, m.meanShare = min(m.worstHour, share), m.meanShare+share/modelHours
	if m.hour >= 3*24 {
		m.worstLate = min(m.worstLate, share)
	}
}

// forget takes out those long gone, who count for nothing and only slow the model.
func (m *model) forget() {
	for _, k := range m.keepers {
		if k.gone && !k.judged[0] {
			for file := range k.shelves {
				m.drop(file, &k.Keeper)
			}
		}
	}
}

func (w modelWorld) play(seed uint64) modelResult {
	m := &model{modelWorld: w, policy: Policy{Absent: 5 * time.Minute, Copies: w.copies}, rng: rand.New(rand.NewPCG(seed, 0)), needy: map[int]bool{}}
	m.worstHour, m.worstLate, m.fewestOn = 1, 1, modelKeepers
	for range modelKeepers {
		m.enrol()
	}
	for hour := range w.leadHours {
		m.wakeAndSleep(hour)
	}
	for hour := range modelHours {
		m.wakeAndSleep(hour)
		m.ingest()
		m.repair()
		m.trimAndCount()
		m.forget()
	}
	m.lost = m.files - len(m.shelves)
	for _, s := range m.shelves {
		// Halves are left out, though two of them would still give the file.
		alive := len(Only(s.Holders, func(k *Keeper) bool { return !m.of(k).gone }))
		if m.meanCopies += float64(alive) / float64(m.files); alive == 0 {
			m.lost++
		}
		if len(s.Halves) > 0 {
			m.halved += 1 / float64(m.files)
		}
	}
	for _, k := range m.keepers {
		if !k.gone {
			m.filled += float64(k.Quota-k.Free) / float64(k.Quota) / modelKeepers
		}
	}
	return m.modelResult
}
