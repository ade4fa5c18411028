package origin

import (
	"context"
	"net"
	"testing"

	"umbra/internal/app/daemon"
	"umbra/internal/net/invite"
)

func TestASilentNameServerDoesNotHoldUpTheStart(t *testing.T) {
	starting, giveUp := context.WithCancel(t.Context())
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		giveUp()
		select {} // so the test times out if it waits for an answer
	}
	o := &origin{Daemon: &daemon.Daemon{Link: invite.Link{Origins: []invite.Address{{Host: "eclipse.invalid", Port: 7400}}}}}
	if addr := o.ownAddr(starting); addr.IsValid() {
		t.Errorf("its address is %v", addr)
	}
}
