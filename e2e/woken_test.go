package e2e

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/app/daemon"
	"umbra/lab/knownbug"
)

// To the origin, a snapshot with the computer's memory is this: its peers vanish, and then its clock is set forward.
func TestASnapshotWithTheComputersMemoryHoldsItsSecretsOnceItsClockIsSet(t *testing.T) {
	t.Parallel()
	ahead := new(atomic.Int64)
	ahead.Store(int64(-2 * time.Hour))
	origin, printed := printingOriginWithClock(t, t.TempDir(), ownPort(t), ahead)
	origin.Data = origin.data
	viewer := startViewer(t, origin.Link)
	origin.awaitHadPeers()

	ahead.Add(int64(time.Hour))
	time.Sleep(11 * time.Second) // the origin judges after 9 s
	if !origin.takesToken(origin.Token) || len(printed) > 0 {
		t.Fatal("a clock that is set beside a viewer has disturbed the origin")
	}

	viewer.kill()
	var seen error
	if origin.takesToken(origin.Token) {
		seen = errors.New("with its only peer gone, the origin takes a token that may have been replaced")
	}
	knownbug.Open(t, "A snapshot with the computer's memory takes a replaced token or stream key until its clock is set, or a peer brings the newer one.", seen)
	ahead.Store(0)
	eventually(t, "a new token", func() bool { return len(printed) > 0 })
	woken := &node{process: origin.process, Ready: <-printed}
	if woken.takesToken(origin.Token) || !woken.takesToken(woken.Token) || !woken.warns("secrets-held") {
		t.Fatal("the earlier token still works, or the printed one does not")
	}
	viewer.startAgain()
	eventually(t, "the viewer to answer for the token", func() bool { return woken.takesToken(origin.Token) })
}

// leapingOrigin has a clock that is an hour behind, until the function that it returns sets that right.
func leapingOrigin(t *testing.T) (origin *node, setClock func(), printed <-chan daemon.Ready) {
	ahead := new(atomic.Int64)
	ahead.Store(int64(-time.Hour))
	origin, printed = printingOriginWithClock(t, t.TempDir(), ownPort(t), ahead)
	origin.Data = origin.data
	return origin, func() { ahead.Store(0) }, printed
}

// The clock is set at once here, while the dead viewer is still a child.
// A laptop that has slept shows the same two signs until its line is back. ffmpeg exits if its connection is closed.
func TestAnEncoderStaysOnAirWhileAnOriginThatHasSleptLooksForItsPeers(t *testing.T) {
	t.Parallel()
	origin, setClock, printed := leapingOrigin(t)
	viewer := startViewer(t, origin.Link)
	origin.awaitHadPeers()
	encoder := publish(t, origin.RTMPURL)
	origin.waitState("live")
	viewer.kill()
	setClock()
	eventually(t, "a new token", func() bool { return len(printed) > 0 })
	woken := &node{process: origin.process, Ready: <-printed}
	waiting := func() int { return woken.originArchive().Origin.Waiting }
	before := waiting()
	eventually(t, "the show to go on", func() bool { return encoder.exited() || waiting() > before+2 })
	if encoder.exited() {
		t.Fatal("the origin has hung up on the encoder that was on air")
	}
	encoder.kill()
	eventually(t, "a new encoder to be refused", publish(t, origin.RTMPURL).exited)
	publish(t, woken.keepSecrets().RTMPURL)
	before = waiting()
	eventually(t, "the operator's word to let one in", func() bool { return waiting() > before+2 })
}

func TestOnlyAnEarlierKeeperEndsTheHoldOfAnOriginThatHasSlept(t *testing.T) {
	t.Parallel()
	origin, setClock, printed := leapingOrigin(t)
	earlier := startKeeper(t, origin.Link)
	origin.awaitHadPeers()
	earlier.kill()
	setClock()
	time.Sleep(2 * time.Second)
	startKeeper(t, origin.Link)
	startViewer(t, origin.Link)
	eventually(t, "a new token", func() bool { return len(printed) > 0 })
	woken := &node{process: origin.process, Ready: <-printed}
	if time.Sleep(4 * time.Second); woken.takesToken(origin.Token) {
		t.Fatal("newcomers have answered for the token")
	}
	earlier.startAgain()
	eventually(t, "the keeper to answer for the token", func() bool { return woken.takesToken(origin.Token) })
}
