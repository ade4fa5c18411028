package e2e

import "testing"

func TestTheConsoleSaysHowManyAreLeftWithoutTheLargestBranch(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	for range 3 {
		startViewer(t, origin.Link, "--max-upload", "500kbps").waitState("live") // so that each is a branch
	}
	openConsole(origin).waitText("audience-caveats", "in case one viewer's sum is false: 2.")
}
