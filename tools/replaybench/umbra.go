//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"umbra/internal/app/launch"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
	"umbra/lab/longshow"
	"umbra/lab/standin"
)

// server is what is measured.
type server struct {
	dial func(ctx context.Context, from netip.Addr) (asker, error)
	pids func() []int
	stop func()
}

// startUmbra starts a server that has the show, and waits until it gives a second.
func startUmbra(ctx context.Context, dir string, show longshow.Show) (s server, err error) {
	program := *program
	if program == "" {
		program = filepath.Join(dir, "umbra")
		if err := launch.Build(ctx, program, ""); err != nil {
			return s, err
		}
	}
	data := filepath.Join(dir, "data")
	if err := show.Write(data); err != nil {
		return s, err
	}
	gone, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}) // the origin's port, at which nothing answers
	if err != nil {
		return s, err
	}
	context.AfterFunc(ctx, func() { gone.Close() })
	link := invite.Link{Key: show.Key.Public().(ed25519.PublicKey), Origins: []invite.Address{invite.AddressOf(gone.LocalAddr().(*net.UDPAddr).AddrPort())}}
	cmd := launch.Host{Program: program, Home: dir, Temp: dir, ID: data}.Node(ctx, data, "relay", link.String(), "--keep", "1GB", "--upload", *upload)
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", *cores))
	process, ready, err := launch.StartNode(ctx, cmd)
	if err != nil {
		return s, err
	}
	s = server{pids: func() []int { return []int{cmd.Process.Pid} }, stop: process.Kill}
	s.dial = func(ctx context.Context, from netip.Addr) (asker, error) {
		return dialKeeper(ctx, from, netip.MustParseAddrPort(ready.Listen))
	}
	for range 20 {
		time.Sleep(time.Second)
		trying, cancel := context.WithTimeout(ctx, 5*time.Second)
		ask, err := s.dial(trying, netip.Addr{})
		var answer []byte
		if err == nil {
			answer, _ = ask(longshow.Name(0, chunk.Small))
		}
		if cancel(); answer != nil {
			return s, nil
		}
	}
	process.Kill()
	return s, errors.New("the server gives no second")
}

func dialKeeper(ctx context.Context, from netip.Addr, to netip.AddrPort) (asker, error) {
	var answer []byte
	answers := make(chan []byte, 1)
	conn, err := standin.Dial(ctx, from, to, standin.Stream, func(message []byte) {
		if answer == nil && len(message) >= 4 {
			answer, message = make([]byte, 0, binary.BigEndian.Uint32(message)), message[4:]
		}
		if answer = append(answer, message...); len(answer) == cap(answer) {
			answers <- answer
			answer = nil
		}
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	return func(name string) ([]byte, error) {
		conn.Send([]byte(name + "\n"))
		select {
		case answer := <-answers:
			if answer[0] != 0 {
				return nil, nil
			}
			return answer[1:], nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(30 * time.Second):
			return nil, os.ErrDeadlineExceeded
		}
	}, nil
}
