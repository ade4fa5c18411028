package promises

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

var editionLink = regexp.MustCompile(`umbra://\S+/edition/[0-9a-f]{64}`)

// revokeUnheardOf revokes a name that an origin cannot tell from a mistyped one. The command must say so, and the revocation must hold like any other.
func (w *world) revokeUnheardOf(origin *peer, telescope string) {
	w.t.Helper()
	out, err := w.operate(origin, "revoke", "--telescope", telescope)
	if want := fmt.Sprintf("the other origin could not be asked for its own. Nobody can add under %q from now on", telescope); err == nil || !strings.Contains(string(out), want) {
		w.t.Fatalf("revoke at %s: %v: %s", origin.name, err, out)
	}
	w.write(func(now time.Duration) { w.revoked[telescope] = now })
}

// The operator revokes a station, withdraws a file and publishes another, and a station corrects one. Meanwhile the
// other origin is away, so it learns nothing. It returns as the first one dies, and must hold to all four at once.
func TestDecisionsOutlastATakeover(t *testing.T) {
	s := newPair(t, "14Mbps")
	s.keepers, s.viewers = s.crowd(4, "keep", keeperArgs...), s.crowd(3, "watch", "--max-upload", "10Mbps")
	s.runLister(s.open())
	s.authorise("west")
	s.correct(nil, false)
	s.backUp(s.origins...)
	editions := map[string]string{} // the file in each, and its link
	for round, away := range []fault{pause, rollBack, wipe} {
		acting, standing := s.settle()
		t.Logf("%5.1f s: %s: %s", s.now().Seconds(), standing.name, away.name)
		comeBack := away.do(s.world, standing)
		telescope, folder := fmt.Sprint("north", round), fmt.Sprint("round", round)
		withdrawn, published := "west/"+folder+"/0", "west/"+folder+"/1"
		s.authorise(telescope)
		must(t, s.addBatch(s.ctx, "west", folder, 1000, 1000))
		out, err := s.operate(acting, "publish", "--title", folder, "--author", "West", "--licence", "CC0-1.0", published)
		if editions[published] = string(editionLink.Find(out)); err != nil {
			t.Fatalf("publish: %v: %s", err, out)
		}
		id := path.Base(editions[published])
		s.write(func(now time.Duration) { s.sent[id] = sent{item: "editions/" + id + ".jsonl", due: now} })
		s.correct(nil, false)
		s.withdraw(acting, withdrawn)
		if acting == s.origin {
			s.revoke(acting, telescope)
		} else { // the station was authorised in the folder of the origin that is away
			s.revokeUnheardOf(acting, telescope)
		}

		s.stop(acting, syscall.SIGKILL)
		comeBack()
		eventually(t, "the takeover", func() bool { return s.dutyOf(standing).Acting })
		t.Logf("%5.1f s: %s acts", s.now().Seconds(), standing.name)
		refused := make(chan struct{})
		go func() { s.wantRefused(telescope); close(refused) }()
		if out, err := s.operate(standing, "withdraw", published); err == nil {
			t.Errorf("a file of an edition was withdrawn: %s", out)
		}
		<-refused
		// The same bytes must stay off the lists, whatever add says of them.
		s.archive(s.ctx, func(line) {}, "add", "--station", filepath.Join(s.dir, "west"), filepath.Join(s.dir, "west.files", folder), "--receipt", filepath.Join(t.TempDir(), "receipt"))
		s.list(s.ctx, s.archiveLink())
		s.correct(nil, true)
		s.fetchCorrected(s.archiveLink())
		s.start(acting)
	}

	_, standing := s.settle()
	s.authorise("south")
	must(t, s.addBatch(s.ctx, "south", "allowed", 1000))
	s.revoke(standing, "south")
	s.wantRefused("south")

	s.stopClients()
	for _, origin := range s.origins {
		s.stop(origin, syscall.SIGKILL)
	}
	for file, link := range editions {
		s.fetch(s.ctx, link, []string{file})
	}
	s.list(s.ctx, s.archiveLink())
	s.judge(s.judgeNumbers)
}

// wantRefused has a revoked station try to add a file.
func (w *world) wantRefused(telescope string) {
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	if err := w.addBatch(ctx, telescope, "revoked", 1000); err == nil || ctx.Err() != nil {
		w.t.Errorf("the revoked station %s was not refused: %v", telescope, err)
	}
}
