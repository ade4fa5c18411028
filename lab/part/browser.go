//go:build linux

package part

// Viewers whose kind is a browser: each is a headless Chromium on its host, with the page of the lab's umbra.

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"umbra/internal/app/site"
	"umbra/internal/net/invite"
	"umbra/lab/browser"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/scenario"
)

// firstSitePort is where a host's first browser gets the page. It stays the same after a restart, since a page's storage goes by its address.
const firstSitePort = 9400

// connectionTypes are what a phone's browser says of its connection.
var connectionTypes = map[scenario.WiFi]string{scenario.MobileData: "cellular", scenario.WiFiTold: "wifi"}

func (o Hide) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		if pr.observer != nil {
			pr.observer.Hide()
		}
		return nil
	})
}

// cheapPhone is the share of the time for which a slowed browser runs. Chromium's tools rate a cheap phone at about a quarter of a server's core.
const cheapPhone = 0.3

// pageTraits is what faults have done to a browser. Only its host's jobs use it.
type pageTraits struct {
	slowed, leftWiFi bool
	endSlowing       func() // nil unless it is being slowed
}

func (pr *process) alterPage(traits director.Traits) {
	if pr.observer == nil {
		return
	}
	if traits.LeftWiFi && !pr.page.leftWiFi {
		pr.observer.LeaveWiFi()
	}
	pr.page.slowed, pr.page.leftWiFi = traits.Slowed, traits.LeftWiFi
	pr.pace()
}

// pace begins or ends the slowing of a browser. That would wake one which is paused or locked.
func (pr *process) pace() {
	switch slow := pr.page.slowed && !pr.paused.Load() && !pr.stopped.Load(); {
	case slow && pr.page.endSlowing == nil:
		ctx, cancel := context.WithCancel(pr.ctx)
		var slowing sync.WaitGroup
		slowing.Go(func() { browser.Slow(ctx, cheapPhone, pr.cmd.Process.Pid) })
		pr.page.endSlowing = func() { cancel(); slowing.Wait() }
	case !slow && pr.page.endSlowing != nil:
		pr.page.endSlowing()
		pr.page.endSlowing = nil
	}
}

// writeSite has umbra write its page. That may take a compiler many seconds, so it is done before the run, for a link that leads nowhere.
func (p *Part) writeSite() (site.Files, error) {
	if _, err := exec.LookPath(browser.Chromium); err != nil {
		return nil, fmt.Errorf("the scenario has browsers: %w", err)
	}
	nowhere := invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "192.0.2.1", Port: FirstPort}}}
	dir := filepath.Join(fabric.Scratch, "site")
	var complaint bytes.Buffer
	cmd := exec.CommandContext(p.ctx, p.Umbra.Path, "site", nowhere.String(), "--out", dir)
	cmd.Stderr = &complaint
	if err := fabric.Run(cmd); err != nil {
		return nil, fmt.Errorf("umbra site: %w: %s", err, &complaint)
	}
	return site.Read(os.DirFS(dir), ".")
}

// prepareBrowser serves the page on the host's own loopback, so its download takes nothing from the line.
func (pr *process) prepareBrowser(link string) (watch func(*sync.WaitGroup), err error) {
	files := pr.part.site
	parsed, err := invite.Parse(link)
	if err == nil {
		files, err = site.WithLink(pr.ctx, files, parsed)
	}
	var listener net.Listener
	if err == nil {
		err = pr.net.Do(func() (err error) {
			listener, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", firstSitePort+pr.Seat))
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if pr.Kind == scenario.Phone {
		pose := browser.Phone{Connection: connectionTypes[pr.WiFi], Answer: "no"}
		if pr.Agrees && !pr.LeftWiFi {
			pose.Answer = "yes"
		}
		if pr.LeftWiFi && pose.Connection != "" {
			pose.Connection = connectionTypes[scenario.MobileData]
		}
		files = files.WithScript(pose.Script())
	}
	pr.observer, pr.site = browser.NewObserver(files), listener
	server := &http.Server{Handler: pr.observer}
	go server.Serve(listener)
	context.AfterFunc(pr.ctx, func() { server.Close() })

	address := "http://" + listener.Addr().String()
	pr.cmd, err = browser.Command(pr.ctx, browser.Config{Program: browser.Chromium, Profile: pr.disk.dir, Address: address, Phone: pr.Kind == scenario.Phone})
	if err != nil {
		return nil, err
	}
	pr.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return func(watchers *sync.WaitGroup) {
		context.AfterFunc(pr.ctx, func() { pr.signal(syscall.SIGKILL) }) // those of its processes that outlive the first
		a := newAPI(pr.net, address, "")
		pr.api.Store(a)
		watchers.Go(func() { pr.pollStatus(a) })
		watchers.Go(func() { pr.watchPlayed(a) })
	}, nil
}
