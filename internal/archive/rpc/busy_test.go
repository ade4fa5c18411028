package rpc

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/net/identity"
)

func TestABusyAnswerNamesOtherHolders(t *testing.T) {
	t.Parallel()
	// These are the longest contacts there are. Nobody dials them.
	others := slices.Repeat([]Contact{{Key: identity.Key{7}, Addr: netip.MustParseAddrPort("[2001:db8::1]:65000")}}, MaxReferrals+1)
	mux := NewMux()
	Get.Handle(mux, func(context.Context, Contact, PieceRef) (PieceStream, error) { return Piece{}.Stream(), nil })
	Get.Refer(mux, func(Contact, PieceRef) []Contact { return others })
	slots := mux.routes[Get.id].slots
	for range cap(slots) {
		slots <- struct{}{}
	}
	_, server := endpoint(t, identity.Key{1}, mux)
	client, _ := endpoint(t, identity.Key{1}, nil)

	answers := 0
	err := WhileBusy(t.Context(), func() error {
		err := Get.Use(t.Context(), client, server, PieceRef{}, func(PieceStream) error { return nil })
		if answers++; answers == 1 {
			if got := AdviceIn(err).Others; !errors.Is(err, ErrBusy) || !slices.Equal(got, others[:MaxReferrals]) {
				t.Errorf("%v, with %v", err, got)
			}
			<-slots
		}
		return err
	})
	if err != nil || answers != 2 || client.BusyAnswers() != 1 {
		t.Errorf("after %d answers, of which %d were busy: %v", answers, client.BusyAnswers(), err)
	}
}

func TestACallerWaitsAsToldButNotWithoutBound(t *testing.T) {
	for asked, usual := range map[time.Duration]time.Duration{-time.Hour: maxBackoff, 20 * time.Second: 20 * time.Second, time.Hour: maxRetryAfter} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 1000*usual)
			defer cancel()
			tries := 0
			err := WhileBusy(ctx, func() error { tries++; return &Busy{RetryAfter: asked} })
			if !errors.Is(err, context.DeadlineExceeded) || tries < 900 || tries > 1100 {
				t.Errorf("told to wait %v, it tried %d times: %v", asked, tries, err)
			}
		})
	}
}

func TestAPeerThatIsAlwaysBusyCanBeGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := WhileBusyUpTo(t.Context(), time.Minute, func() error { return ErrBusy }); !errors.Is(err, ErrBusy) || time.Since(began) != time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
