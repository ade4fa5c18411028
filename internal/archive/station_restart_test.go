package archive_test

import (
	"context"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
)

// The origin signs the first version, and the station is stopped before it hears so. It adds the correction at a run that knows nothing of that.
func TestACorrectionFollowsAnEntryThatItsStationWasStoppedBeforeHearingOf(t *testing.T) {
	a, dir := newAdder(t), t.TempDir()
	east := a.authority()
	caller, err := archive.Dial(t.Context(), east.Link, east.Key, "")
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	depositor := east.Depositor(caller.Remote)
	register := depositor.Register
	depositor.Register = func(ctx context.Context, e *catalogue.Entry) (rpc.RegisterReply, error) {
		reply, err := register(ctx, e)
		if reply.Entry != nil {
			stop()
			return rpc.RegisterReply{}, context.Canceled
		}
		return reply, err
	}
	job := station.AddJob{Telescope: "east", Paths: []string{a.write(dir, "first", longAgo)}, Receipt: a.receipt}
	err = station.Add(ctx, job, east.Link, depositor, func(station.AddEvent) {})
	if caller.Close(); err == nil {
		t.Fatal("the add was not stopped")
	}

	heal := a.amongNewKeepers(func() {})
	a.run(a.write(dir, "correction", longAgo))
	heal()
	a.await("both versions are listed", func() bool { return len(a.origin.ownList()) == 2 })
	if a.expectVersions("correction", "first")[0].OrderUnknown {
		t.Error("their order is unknown")
	}
}
