//go:build unix

package e2e

import "testing"

// From where it stands, such an origin cannot tell a dead partner from its own cut line.
func TestAnOriginThatHearsNobodyConfirmsNoControl(t *testing.T) {
	t.Parallel()
	first, backup := startPairWithTelescopes(t)
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	first.kill()
	backup.waitActing(true)
	console := openConsole(backup)
	console.waitText("warnings", "Run the show from this console")
	viewer.kill()
	console.waitTextGone("warnings", "Run the show from this console")

	const caveat = "Saved here, but no viewer is connected"
	console.click("#contacts button")
	console.waitText("mark-result", caveat)
	console.click("#telescopes li:last-child button.cut")
	console.waitText("cut-result", caveat)
	console.enter("rate-mbps", "1.5")
	console.waitText("rate-result", caveat)
}
