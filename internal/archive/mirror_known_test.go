package archive_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"umbra/lab/knownbug"
)

// awaitRcloneList waits until the list of a folder has a file with that name.
func (s *swarm) awaitRcloneList(page http.Handler, folder, name string) {
	s.await("rclone is given "+folder+name, func() bool {
		reply := s.askAsRclone(page, "PROPFIND", folder)
		return reply.Code == http.StatusMultiStatus && strings.Contains(reply.Body.String(), name)
	})
}

// syncDeletesFrame returns an error if rclone is given a list of the folder that lacks the frame.
func (s *swarm) syncDeletesFrame(page http.Handler, folder string) error {
	if reply := s.askAsRclone(page, "PROPFIND", folder); reply.Code == http.StatusMultiStatus && !strings.Contains(reply.Body.String(), "frame.fits") {
		return errors.New("the list lacks the frame that the mirror has")
	}
	return nil
}

func TestASyncIsNotGivenTheListOfAnotherBroadcastThatHasFiles(t *testing.T) {
	first, other := newSwarm(t, 3), newSwarmAlone(t, 3)
	first.addFrame(10)
	first.awaitRcloneList(first.origin.origin.Handler(), frameFolder, "frame.fits")
	other.add(map[string][]byte{"flat": noise(10)})
	page := other.origin.origin.Handler()
	other.awaitRcloneList(page, "/archive/of/"+other.link.ID()+"/east/night/", "flat")
	knownbug.Open(t, "A sync from an address that names no broadcast deletes the mirror's files if another broadcast answers there on a computer with no record of the first.", other.syncDeletesFrame(page, frameFolder))
}

func TestASyncIsNotGivenAnOldListByTheFolderForCopies(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.add(map[string][]byte{"flat": noise(10)}) }).to)
	for _, k := range s.keepers[:3] {
		k.stop()
		s.addKeeper(nil)
	}
	s.addFrame(10)
	s.awaitRcloneList(s.origin.origin.Handler(), frameFolder, "frame.fits")
	s.origin.stop()
	for _, k := range s.keepers[3:] {
		k.stop()
	}
	for _, k := range s.keepers[:3] {
		k.start()
	}
	const folder = "/archive/copy/east/night/"
	page := s.keepers[0].peer.Handler()
	s.awaitRcloneList(page, folder, "flat")
	knownbug.Open(t, "A sync from the folder for copies deletes later files from the mirror while the keepers that have them are off.", s.syncDeletesFrame(page, folder))
}

func TestTwoDownloadsAtOneAddressAreToldApart(t *testing.T) {
	s := newSwarm(t, 3)
	page := s.origin.origin.Handler()
	s.addFrame(1000)
	s.askRclonePart(page, "bytes=0-499")
	s.addFrame(1234)
	s.awaitRcloneList(page, frameFolder, ">1234<")
	// Another rclone is refused once, and tries again.
	s.askRclonePart(page, "bytes=0-499")
	s.awaitRcloneList(page, frameFolder, ">1234<")
	s.askRclonePart(page, "bytes=0-499")
	var seen error
	if status := s.askRclonePart(page, "bytes=500-999"); status == http.StatusPartialContent {
		seen = errors.New("the first rclone gets a part of the correction")
	} else if status != http.StatusConflict {
		t.Fatalf("rclone gets %d", status)
	}
	knownbug.Open(t, "If two copies of rclone at one address fetch a file in several streams while it is corrected, one can join parts of both versions.", seen)
}
