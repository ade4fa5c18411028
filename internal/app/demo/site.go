package demo

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"umbra/internal/app/site"
	"umbra/internal/net/invite"
)

// sitePage serves the page that needs no install, as a static host would.
type sitePage struct {
	node   func() (site.Files, error)
	ready  atomic.Bool // node would not wait
	cancel func()
	server http.Server
}

// prepareSite gets the browser node while the processes start. A program that was built from source must compile it.
func prepareSite(ctx context.Context, source fs.FS) *sitePage {
	ctx, cancel := context.WithCancel(ctx)
	p := &sitePage{cancel: cancel, node: sync.OnceValues(func() (site.Files, error) { return site.Node(ctx, source) })}
	go func() {
		p.node()
		p.ready.Store(true)
	}()
	return p
}

// toPlayer leaves the page for a program's player if nothing answers. A page may not connect to loopback,
// where the demo's peers are, in Firefox, or in Chromium on a computer that has no network.
const toPlayer = `addEventListener("umbra-status", ({detail}) => detail.unanswered_s > 4 && !detail.counters.chunks && location.replace(%q));`

// serve returns the page's address. player is that of a program's page.
func (p *sitePage) serve(ctx context.Context, link, player string) (string, error) {
	node, err := p.node()
	if err != nil {
		return "", err
	}
	var cfg site.Config
	if cfg.Link, err = invite.Parse(link); err != nil {
		return "", err
	}
	files, err := site.Build(ctx, cfg, node)
	if err != nil {
		return "", err
	}
	p.server.Handler = files.WithScript(fmt.Sprintf(toPlayer, player))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go p.server.Serve(listener)
	return "http://" + listener.Addr().String(), nil
}

func (p *sitePage) close() {
	p.cancel()
	p.node() // which removes the compiler's files
	p.server.Close()
}
