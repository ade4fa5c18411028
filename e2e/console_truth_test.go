//go:build unix

package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/recap"
)

func TestTheConsoleAndTheReportShowNobodyWatchingInABlackout(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publishClock(t, origin.RTMPURL)
	defer encoder.kill()
	startViewer(t, origin.Link)
	console := openConsole(origin)
	console.waitText("viewers", "1")
	origin.waitReport("the viewer", func(r recap.Report) bool { return r.Peak.Full == 1 })

	encoder.signal(syscall.SIGSTOP)
	console.waitText("warnings", "lost")
	console.waitText("no-picture", "1")
	if full := console.text("viewers"); full != "0" {
		t.Errorf("one person has no picture, and %s the full one", full)
	}
	console.refuseText("warnings", "origin's internet connection")
	console.waitLegend("chart-audience", "None", "1")

	origin.waitReport("the blackout", func(r recap.Report) bool {
		return slices.ContainsFunc(r.Incidents, func(in recap.Incident) bool { return slices.Contains(in.Warnings, "encoder-cut-off") })
	})
	console.visit(eval[string](console, `document.getElementById("report").href`))
	console.waitLegend("chart-people", "None", "1")
	console.waitLegend("chart-why", "No source", "1")
}

func TestTheReportSaysThatItLacksTheTimeOfAFrozenViewer(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	origin.waitReport("the viewer", func(r recap.Report) bool { return r.Peak.Full == 1 })
	viewer.signal(syscall.SIGSTOP)
	time.Sleep(16 * time.Second)
	viewer.signal(syscall.SIGCONT)
	origin.waitReport("its return", func(r recap.Report) bool { return r.Unaccounted > 0 })
	openPage(t, origin.HTTP+"/report").waitText("doubts", "could not tell how much it had missed")
}

// waitLegend waits until a chart's legend gives one of its lines a value.
func (p *page) waitLegend(chart, line, value string) {
	p.t.Helper()
	eventually(p.t, line+" to be "+value+" in "+chart, func() bool {
		return slices.ContainsFunc(eval[[]string](p, `[...document.querySelectorAll(%q)].map((row) => row.textContent)`, "#"+chart+" .u-series"), func(row string) bool {
			return strings.HasPrefix(row, line) && strings.HasSuffix(row, value)
		})
	})
}

func TestAConsoleThatHearsNoOtherOriginDoesNotSayThatViewersSeeIt(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	console := openConsole(first)
	backup.signal(syscall.SIGSTOP) // to the first origin, this looks like a cut of its own line
	defer backup.signal(syscall.SIGCONT)
	console.waitText("backup", "does not answer")
	console.waitText("warnings", "viewers may be watching there")
	console.waitText("viewers", "0")
	console.enter("announce-text", "Glasses on")
	console.waitText("announce-result", "no viewer is connected and the other origin does not answer")

	feed(t, first, 'a')
	startViewer(t, first.Link)
	console.waitText("viewers", "1")
	console.enter("title", "Luxor")
	console.waitText("programme-result", "anybody who watches there does not get it")
}

func TestTheConsoleShowsAnEndAfterATakeoverAsDone(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	feed(t, first, 'a')
	feed(t, backup, 'a')
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	first.kill()
	backup.waitActing(true)
	console := openConsole(backup)
	console.waitText("backup", "does not answer")
	eval[bool](console, `(() => {
		const send = fetch;
		Object.assign(window, { answers: 0, errors: "" });
		window.fetch = (path, options) => send(path, options).finally(() => /control.(end|reopen)/.test(path) && setTimeout(() => answers++, 200));
		for (const output of document.querySelectorAll("#end-result, #reopen-result")) {
			new MutationObserver(() => errors += output.textContent).observe(output, { childList: true, characterData: true, subtree: true });
		}
		return true;
	})()`)
	answered := func(count int) {
		eventually(t, "the control's answer", func() bool { return eval[int](console, "answers") == count })
	}

	console.click("#end-button")
	console.click("#end-dialog [value=yes]")
	viewer.waitState("ended")
	answered(1)
	console.waitText("reopen", "ended for everybody who watches through this origin")
	console.click("#reopen-button")
	answered(2)
	console.waitText("warnings", "has not confirmed that you ended or reopened")
	if shown := eval[string](console, "errors"); shown != "" {
		t.Errorf("both were done, and the console showed the error %q", shown)
	}
}

func TestAnOriginThatStandsByReportsNoChangeOfTelescope(t *testing.T) {
	t.Parallel()
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two, "--telescope", "east,west")
	backup := startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--telescope", "east,west")
	backup.waitActing(false)
	backup.waitSecretsConfirmed()
	feedTelescopes(first)
	east := publishClock(t, backup.Telescopes[0].RTMPURL)
	backup.waitOnAir("east")
	publishClock(t, backup.Telescopes[1].RTMPURL)
	console := openConsole(backup)
	console.waitText("telescopes", "Ready")
	east.kill()
	backup.waitOnAir("west")
	console.waitText("telescopes", "Not connected")
	if backup.waitActing(false); backup.warns("encoder-failed-over") {
		t.Error("it reports a change that no viewer had")
	}
	console.refuseText("warnings", "took over")
}

// On loopback every port passes its test at once, so the page is given the list as a small audience leaves it.
func TestAServerThatFeedsViewersIsNotCalledUnreached(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	feed(t, origin, 1)
	startRelay(t, origin.Link, "relay", "--pass", origin.serverPass()).waitState("live")
	startViewer(t, origin.Link, "--max-upload", "1Mbps").waitState("live")
	console := openConsole(origin)
	console.waitRows("own-servers", 1, "|Up|1 of ")
	row := eval[string](console, `(async () => {
		const { showServers } = await import(new URL("servers.js", document.querySelector("script[type=module]").src));
		const { fleet } = await (await fetch("/status")).json();
		fleet.servers[0].udp_open = false;
		showServers(fleet);
		return document.getElementById("own-servers").textContent;
	})()`)
	if !strings.Contains(row, "UDP not confirmed, but feeding") {
		t.Errorf("the server's row says %q", row)
	}
}
