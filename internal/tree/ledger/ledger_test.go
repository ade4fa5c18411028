package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const start = unit.Instant(time.Hour)

// uplink returns a ledger with an account for the full picture, and one for the small picture.
func uplink(rate unit.Rate) (b *Ledger, full, small *Account) {
	b = new(Ledger)
	full, small = b.Open(), b.Open()
	full.Cost, small.Cost = 2*unit.Mbps, 300*unit.Kbps
	b.setRate(rate)
	return b, full, small
}

func (b *Ledger) setRate(rate unit.Rate) {
	b.Budget = Budget{Rate: rate, Most: 100}
	for _, a := range b.accounts {
		a.Slots = int(rate / a.Cost)
	}
}

func (a *Account) grant(now unit.Instant, rank Rank) *Lease {
	l := &Lease{MoveTime: tuning.MoveTime}
	a.Grant(now, l, rank, InBudget, nil)
	return l
}

// adopt grants a lease in a holder's place.
func adopt(now unit.Instant, holder *Lease, rank Rank) *Lease {
	l := &Lease{MoveTime: tuning.MoveTime}
	holder.account.Grant(now, l, rank, Adopting, holder)
	return l
}

func viewer(size int, age time.Duration) Rank { return Rank{Claim: Plain, Size: size, Age: age} }

func expect(t *testing.T, leases []*Lease, want ...State) {
	t.Helper()
	var got []State
	for _, l := range leases {
		got = append(got, l.State())
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the leases are %v, want %v", got, want)
	}
}

func TestAFailedJoinerStaysOnceManyViewersDependOnIt(t *testing.T) {
	for size, want := range map[int][]State{2: {Held, Evicted}, 26: {Pressed, Held}} {
		b, a, _ := uplink(2 * unit.Mbps)
		leaf := a.grant(start, viewer(1, time.Hour))
		joiner := adopt(start, leaf, Rank{Claim: Joining, Slots: 4})
		joiner.Press(start)
		joiner.Rerank(size, 4, 0, false)
		b.Settle(start.Add(tuning.MoveTime))
		expect(t, []*Lease{leaf, joiner}, want...)
	}
}

func TestAChildSearchesBeforeItIsEvictedForAnOrphan(t *testing.T) {
	b, a, _ := uplink(4 * unit.Mbps)
	leases := []*Lease{a.grant(start, viewer(1, time.Hour)), a.grant(start, viewer(1, time.Minute)), a.grant(start, viewer(9, 0))}
	b.Settle(start)
	b.Settle(start.Add(tuning.MoveTime - 1))
	expect(t, leases, Held, Pressed, Held)
	b.Settle(start.Add(tuning.MoveTime))
	expect(t, leases, Held, Evicted, Held)
	if a.Shortages != 1 {
		t.Errorf("%d shortages are reported", a.Shortages)
	}
	leases[0].End()
	b.Settle(start.Add(time.Minute))
	expect(t, leases[1:], Held, Held)
}

func TestAChildThatWasNeverToldOfItsSuccessorGoesBeforeALargerBranch(t *testing.T) {
	b, a, _ := uplink(4 * unit.Mbps)
	leases := []*Lease{a.grant(start, viewer(1, time.Hour)), a.grant(start, viewer(2, 0))}
	leases = append(leases, adopt(start, leases[0], viewer(5, 0)))
	b.setRate(2 * unit.Mbps)
	b.Settle(start)
	expect(t, leases, Evicted, Evicted, Held)
}

func TestAJoinerPlaysOnlyOnceItsPredecessorHasMoved(t *testing.T) {
	b, a, _ := uplink(2 * unit.Mbps)
	holder := a.grant(start, viewer(1, 0))
	joiner := adopt(start, holder, Rank{Claim: Joining, Size: 1, Slots: 8})
	if joiner.WaitsInVain(start.Add(4*time.Second)) || !joiner.WaitsInVain(start.Add(5500*time.Millisecond)) {
		t.Error("the joiner does not have 5 s to get the stream")
	}
	holder.Invite(start)
	b.Settle(start)
	expect(t, b.leases, Invited, OnTrial)
	if a.Overdraft() != 1 || joiner.WaitsInVain(start) || !joiner.WaitsInVain(start.Add(tuning.MoveTime)) {
		t.Errorf("the overdraft is %v, or does not last for the time to move", a.Overdraft())
	}
	holder.End()
	expect(t, b.leases, Held)
}

func TestAPlaceThatWasWonWithRoomIsOwedWhileThatRoomIsGone(t *testing.T) {
	_, a, _ := uplink(2 * unit.Mbps)
	holder := a.grant(start, viewer(1, 0))
	joiner := adopt(start, holder, Rank{Claim: Joining, Size: 1, Slots: 8})
	holder.End()
	orphan := Rank{Claim: Borrowed, Size: 1}
	joiner.Rerank(3, 0, time.Hour, true)
	if joiner.Rank().Compare(orphan) >= 0 {
		t.Errorf("with no slots, its rank is %+v", joiner.Rank())
	}
	joiner.Rerank(1, 2, time.Hour, false)
	if joiner.Rank().Compare(orphan) <= 0 {
		t.Errorf("with slots again, its rank is %+v", joiner.Rank())
	}
}

func TestAClimberThatDoesNotGoBackEvictsNobody(t *testing.T) {
	b, a, _ := uplink(2 * unit.Mbps)
	holder, climber := a.grant(start, viewer(1, time.Hour)), &Lease{MoveTime: tuning.MoveTime}
	a.Grant(start, climber, viewer(12, 0), Exchanging, holder)
	climber.Press(start)
	for second := range 10 {
		b.Settle(start.Add(time.Duration(second) * time.Second))
	}
	expect(t, []*Lease{holder, climber}, Held, Evicted)
}

func TestTwoNodesDrawOnOneBudgetAtTheirOwnCosts(t *testing.T) {
	b, full, small := uplink(5 * unit.Mbps)
	full.grant(start, viewer(4, 0))
	full.grant(start, viewer(2, 0))
	for _, size := range []int{1, 3, 9} {
		small.grant(start, viewer(size, 0))
	}
	if rate, leases := full.Beside(); rate != 900*unit.Kbps || leases != 3 {
		t.Errorf("the other node draws %v for %d", rate, leases)
	}
	b.setRate(4600 * unit.Kbps)
	b.Settle(start)
	expect(t, b.leases, Held, Held, Evicted, Held, Held)
	b.setRate(3 * unit.Mbps)
	b.Settle(start)
	b.Settle(start)
	expect(t, b.leases, Held, Evicted, Held, Held, Held)
}

func TestNoViewerLosesOnePictureForAnOrphanOfTheOther(t *testing.T) {
	b, full, small := uplink(2600 * unit.Kbps)
	full.grant(start, viewer(2, time.Hour))
	small.grant(start, viewer(1, 0))
	small.grant(start, viewer(1, 0))
	full.grant(start, viewer(9, 0))
	b.Settle(start)
	expect(t, b.leases, Pressed, Held, Held, Held)
}

func TestAFallenBudgetCostsTheLeavesThatMatchIt(t *testing.T) {
	for rate, want := range map[unit.Rate][]State{4400 * unit.Kbps: {Held, Held, Held, Evicted}, 2600 * unit.Kbps: {Held, Evicted, Held, Held}} {
		b, full, small := uplink(4600 * unit.Kbps)
		for _, a := range []*Account{full, small} {
			a.grant(start, viewer(1, time.Hour))
			a.grant(start, viewer(1, time.Minute))
		}
		b.setRate(rate)
		b.Settle(start)
		expect(t, b.leases, want...)
	}
}

func TestLeavesLendOnlyTheTimeThatTheyHave(t *testing.T) {
	_, a, _ := uplink(7 * unit.Mbps)
	for range 3 {
		a.grant(start, viewer(1, 0)).SetInHand(time.Second)
	}
	if a.MayLend(viewer(1, 0), 0) || !a.MayLend(viewer(1, 0), time.Second) {
		t.Error("half a stream for 8 s does not take 4 s of credit")
	}
}

func TestSettleKeepsItsInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, _, _ := uplink(10 * unit.Mbps)
		now, pressedAt, searched := start, map[*Lease]unit.Instant{}, map[*Lease]bool{}
		some := func(t *rapid.T) *Lease {
			if len(b.leases) == 0 {
				t.Skip()
			}
			return b.leases[rapid.IntRange(0, len(b.leases)-1).Draw(t, "lease")]
		}
		count := rapid.IntRange(0, 4)
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				l := b.accounts[count.Draw(t, "account")%2].grant(now, viewer(count.Draw(t, "size"), 0))
				l.SetInHand(time.Duration(count.Draw(t, "in hand")) * time.Second)
			},
			"try": func(t *rapid.T) {
				if holder := some(t); holder.state == Held && holder.predecessor == nil {
					adopt(now, holder, Rank{Claim: Joining, Slots: 2})
				}
			},
			"displace": func(t *rapid.T) {
				if holder := some(t); holder.state == Held && holder.predecessor == nil {
					terms := rapid.SampledFrom([]Terms{Exchanging, Pressing, Reclaiming}).Draw(t, "terms")
					l := &Lease{MoveTime: tuning.MoveTime}
					holder.account.Grant(now, l, viewer(1, 0), terms, holder)
					checkTallies(t, b)
					l.Release()
					checkTallies(t, b)
					l.End()
				}
			},
			"invite": func(t *rapid.T) { some(t).Invite(now) },
			"rerank": func(t *rapid.T) {
				some(t).Rerank(1+count.Draw(t, "size"), count.Draw(t, "slots"), 0, count.Draw(t, "room") == 0)
			},
			"silence": func(t *rapid.T) { some(t).SetSilent(rapid.Bool().Draw(t, "silent")) },
			"end":     func(t *rapid.T) { some(t).End() },
			"budget":  func(t *rapid.T) { b.setRate(unit.Rate(count.Draw(t, "rate")) * 2500 * unit.Kbps) },
			"": func(t *rapid.T) {
				now = now.Add(time.Duration(count.Draw(t, "pause")) * time.Second / 2)
				before := map[*Lease]State{}
				for _, l := range b.leases {
					before[l] = l.state
					searched[l] = searched[l] || l.state == Pressed && now.Sub(pressedAt[l]) >= tuning.MoveTime
				}
				checkTallies(t, b)
				b.Settle(now)
				checkTallies(t, b)
				checkFit(t, b)
				for _, l := range b.leases {
					switch {
					case l.state == before[l]:
					case l.state == Pressed:
						pressedAt[l] = now
					case l.state == Evicted:
						checkEviction(t, b, l, searched[l])
					}
				}
			},
		})
	})
}

func checkTallies(t *rapid.T, b *Ledger) {
	for _, a := range b.accounts {
		var fresh Account
		for _, l := range b.leases {
			if again := *l; l.account == a {
				again.account, again.tallied = &fresh, tally{}
				retally(&again)
			}
		}
		if a.tally != fresh.tally {
			t.Fatalf("the tally is %v, and a fresh one %v", a.tally, fresh.tally)
		}
	}
}

func TestAServerLetsItsLowestRanksGoAndItsHighestStay(t *testing.T) {
	const children = 3 * tuning.ManyChildren
	b, _, a := uplink(0)
	feed := func(count int) {
		b.setRate(a.Cost * unit.Rate(count))
		b.Budget.Most = children
	}
	feed(children)
	for _, age := range rand.Perm(children) {
		a.grant(start, viewer(1, time.Duration(age)))
	}
	for _, count := range []int{children / 3, children / 2} {
		feed(count)
		b.Settle(start)
		for _, l := range b.leases {
			if l.Stays() != (int(l.rank.Age) >= children-count) {
				t.Fatalf("with room for %d, the child of age %d is %v", count, l.rank.Age, l.state)
			}
		}
	}
}

func checkFit(t *rapid.T, b *Ledger) {
	var cost, credit unit.Rate
	for _, l := range b.leases {
		if l.Stays() {
			cost += l.Cost()
		}
		if !l.MustGo() && l.rank.Leaf() {
			credit += l.Cost().Times(tuning.MostLent)
		}
	}
	if cost > b.Budget.Rate+credit {
		t.Fatalf("the leases cost %v, with a budget of %v and a credit of at most %v", cost, b.Budget.Rate, credit)
	}
}

func checkEviction(t *rapid.T, b *Ledger, l *Lease, searched bool) {
	if !searched && b.Budget.Rate == 10*unit.Mbps {
		t.Fatal("a child is evicted before it has searched, though the upload is whole")
	}
	for _, kept := range b.leases {
		if kept.account == l.account && kept.state == Held && !kept.silent && kept.rank.Compare(l.rank) < 0 {
			t.Fatalf("%+v is evicted, and %+v stays", l.rank, kept.rank)
		}
	}
}

func TestADipThatCostsNoSlotEvictsNobodyUnsearched(t *testing.T) {
	b, full, small := uplink(6200 * unit.Kbps)
	full.grant(start, viewer(1, time.Hour))
	full.grant(start, viewer(1, time.Minute))
	b.setRate(6100 * unit.Kbps)
	small.grant(start, viewer(1, 0))
	full.Slots = 2
	full.grant(start, viewer(9, 0))
	b.Settle(start)
	expect(t, b.leases, Held, Pressed, Held, Held)
}

func TestFreedRoomGoesAtOnceToAChildThatWasToldToGo(t *testing.T) {
	b, a, _ := uplink(2 * unit.Mbps)
	leaf := a.grant(start, viewer(1, time.Hour))
	joiner := adopt(start, leaf, Rank{Claim: Joining, Slots: 4})
	joiner.Press(start)
	b.Reassign()
	expect(t, b.leases, Held, Pressed)
	leaf.End()
	b.Reassign()
	expect(t, b.leases, Held)
	if a.Counted() != 1 {
		t.Error("the other picture may give the room away")
	}
}

func TestAMoveIsSlowOnceItOutlastsTheUsualTime(t *testing.T) {
	_, a, _ := uplink(2 * unit.Mbps)
	far := a.grant(start, viewer(1, time.Hour))
	far.MoveTime = 3 * tuning.MoveTime
	successor := adopt(start, far, viewer(5, time.Hour))
	far.Invite(start)
	late := start.Add(tuning.MoveTime + 1)
	if far.MovesSlowly(start.Add(tuning.MoveTime)) || !far.MovesSlowly(late) {
		t.Error("it does not turn slow at the usual time")
	}
	if successor.End(); far.MovesSlowly(late) {
		t.Error("a child that is booked again would be counted twice")
	}
}
