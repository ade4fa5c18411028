//go:build linux

package part

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// version changes with the orders and notes. It is mixed into the proof,
	// so builds that differ refuse each other.
	version    = "umbra-lab part 2"
	greetLimit = 5 * time.Second
	// dialPatience lets the operator start the conductor and the parts in any order.
	dialPatience = time.Minute
	tunnelBuffer = 32 << 20
)

func proof(secret string, challenge []byte) []byte {
	mac := hmac.New(sha256.New, []byte(version+secret))
	mac.Write(challenge)
	return mac.Sum(nil)
}

// ListenTunnel opens a part's UDP socket, with room for bursts.
func ListenTunnel(address string) (*net.UDPConn, error) {
	packets, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	conn := packets.(*net.UDPConn)
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return conn, raw.Control(func(fd uintptr) {
		// If this is not allowed, the loss that follows is measured and reported.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, tunnelBuffer)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, tunnelBuffer)
	})
}

// Admit returns the first caller that proves it knows the secret, and closes l.
func Admit(ctx context.Context, l net.Listener, secret string) (net.Conn, error) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err != nil {
			return nil, err
		}
		challenge, answer := make([]byte, sha256.Size), make([]byte, sha256.Size)
		rand.Read(challenge)
		conn.SetDeadline(time.Now().Add(greetLimit))
		conn.Write(challenge) // if this fails, so does the read
		if _, err := io.ReadFull(conn, answer); err == nil && hmac.Equal(answer, proof(secret, challenge)) {
			if _, err := conn.Write([]byte{1}); err == nil {
				return conn, conn.SetDeadline(time.Time{})
			}
		}
		conn.Close()
	}
}

// Dial reaches the part at an address, and returns where its tunnel listens.
func Dial(ctx context.Context, address, secret string) (net.Conn, netip.AddrPort, error) {
	conn, err := dialUntilUp(ctx, address)
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	conn.SetDeadline(time.Now().Add(2 * greetLimit))
	challenge := make([]byte, sha256.Size)
	if _, err = io.ReadFull(conn, challenge); err == nil {
		conn.Write(proof(secret, challenge))
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil {
		conn.Close()
		return nil, netip.AddrPort{}, fmt.Errorf("%s is no part with this secret and this version of the lab: %w", address, err)
	}
	far := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	return conn, netip.AddrPortFrom(far.Addr().Unmap(), far.Port()), conn.SetDeadline(time.Time{})
}

func dialUntilUp(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Deadline: time.Now().Add(dialPatience)}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if !errors.Is(err, unix.ECONNREFUSED) || time.Until(dialer.Deadline) < time.Second {
			return conn, err
		}
		time.Sleep(retryAfter)
	}
}
