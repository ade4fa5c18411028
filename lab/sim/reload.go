package sim

import (
	"time"

	"umbra/internal/net/wire"
)

// leftPage is what a page has put in its storage as it closed.
type leftPage struct {
	at         time.Duration
	resumption []byte
}

func (p *process) leavePage() {
	p.disk.left = &leftPage{p.host.now, p.viewer.Full.Resumption(p.now()).Bytes()}
}

// resume has a page that starts take that out.
func (p *process) resume() {
	if left := p.disk.left; left != nil {
		p.disk.left = nil
		p.viewer.Resume(p.now(), wire.ReadResumption(left.resumption), p.host.now-left.at)
	}
}
