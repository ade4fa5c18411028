package census

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func TestEachSecondOnAirCountsOnceForItsDeviceInEitherPicture(t *testing.T) {
	watch := func(on wire.Devices) Quality {
		viewer := Relay{Device: on}
		var total Total
		var up, down Link
		now := unit.Instant(time.Hour)
		for second := range 10 + 2*tuning.CountSeconds {
			now = now.Add(time.Second)
			viewer.CountSelf(now, wire.People{Watching: 1})
			count := viewer.Send(&up, slices.Values([]*Link{}), true)
			total.Receive(now, &down, count)
			total.Receive(now, &down, count)
			total.Settle(now, second < 10)
		}
		return total.Quality(now)
	}
	q := watch(wire.Devices{Programs: 1})
	q.AddQueue(watch(wire.Devices{Phones: 1}))
	if q.Total.On != (Watched{Programs: 10, Phones: 10}) {
		t.Errorf("%+v", q.Total)
	}
}

func TestWhatPhonesGiveIsCountedOnceAndOnlyAsFarAsTheyCanHave(t *testing.T) {
	for claimed, want := range map[wire.Given]Watched{
		{Givers: 1, Fed: 3, Sent: 12}:                                    {Phones: 10, FedByPhones: 30, PhoneBytes: 120 * wire.GivenStep},
		{Givers: wire.MaxCount, Fed: wire.MaxCount, Sent: wire.MaxCount}: {Phones: 10, FedByPhones: 10 * tuning.BrowserChildren, PhoneBytes: 10 * MostSent * wire.GivenStep},
	} {
		phone := Relay{Device: wire.Devices{Phones: 1}}
		var total Total
		var up, down Link
		now := unit.Instant(time.Hour)
		for second := range 10 + 2*tuning.CountSeconds {
			now = now.Add(time.Second)
			phone.CountSelf(now, wire.People{Watching: 1})
			phone.CountGiven(claimed)
			count := phone.Send(&up, slices.Values([]*Link{}), true)
			total.Receive(now, &down, count)
			total.Receive(now, &down, count)
			total.Settle(now, second < 10)
		}
		if got := total.Quality(now).Total.On; got != want {
			t.Errorf("%+v adds up to %+v", claimed, got)
		}
	}
}
