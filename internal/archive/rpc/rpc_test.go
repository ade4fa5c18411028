package rpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

func endpoint(t *testing.T, broadcast identity.Key, mux *Mux) (*Endpoint, Contact) {
	return endpointWith(t, broadcast, mux, nil)
}

func endpointWith(t *testing.T, broadcast identity.Key, mux *Mux, tcp TCP) (*Endpoint, Contact) {
	_, key, _ := ed25519.GenerateKey(nil)
	socket, closeSocket, err := OpenQUIC(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(closeSocket)
	e, err := NewEndpoint(Config{
		Socket: QUIC{Transport: socket.(QUIC).Transport, TCP: tcp}, Key: key, Broadcast: broadcast, Linger: time.Second, Allowed: func(a netip.AddrPort) bool { return a.Addr().IsLoopback() },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	if mux != nil {
		serve, err := e.Listen(mux, nil)
		if err != nil {
			t.Fatal(err)
		}
		var group sync.WaitGroup
		group.Go(func() { serve(t.Context()) })
		t.Cleanup(group.Wait)
	}
	return e, Contact{Key: identity.KeyOf(key), Addr: addrOf(socket.(QUIC).Transport.Conn.LocalAddr())}
}

func TestCallsReachOnlyTheNamedKeyAndBroadcast(t *testing.T) {
	mux := NewMux()
	Commit.Handle(mux, func(context.Context, Contact, store.ID) (None, error) {
		return None{}, errors.Join(store.ErrDisk, errors.New("/home/private"))
	})
	Begin.Handle(mux, func(context.Context, Contact, BeginRequest) ([]bool, error) { return nil, nil })
	_, server := endpoint(t, identity.Key{1}, mux)
	client, _ := endpoint(t, identity.Key{1}, nil)
	foreigner, _ := endpoint(t, identity.Key{2}, nil)

	if _, err := Commit.Call(t.Context(), client, server, store.ID{}); !errors.Is(err, store.ErrDisk) || strings.Contains(err.Error(), "private") {
		t.Errorf("an error should keep its kind and nothing else: %v", err)
	}
	if _, err := Commit.Call(t.Context(), client, Contact{Key: identity.Key{9}, Addr: server.Addr}, store.ID{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("another key: %v", err)
	}
	if _, err := Commit.Call(t.Context(), foreigner, server, store.ID{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("another broadcast: %v", err)
	}
	if _, err := Begin.Call(t.Context(), client, server, BeginRequest{Manifest: make([]byte, 8<<20)}); !errors.Is(err, ErrRefused) {
		t.Errorf("an oversized request: %v", err)
	}
}

func TestAFlowArrivesWholeOrFails(t *testing.T) {
	data := bytes.Repeat([]byte("corona"), store.PieceBytes/6)
	mux := NewMux()
	Get.Handle(mux, func(_ context.Context, _ Contact, ref PieceRef) (PieceStream, error) {
		return PieceStream{ref, len(data), bytes.NewReader(data[:ref.Index])}, nil // a disk that gives out
	})
	Put.Handle(mux, func(context.Context, Contact, PieceStream) (None, error) { return None{}, nil })
	_, server := endpoint(t, identity.Key{1}, mux)
	client, _ := endpoint(t, identity.Key{1}, nil)

	for _, given := range []int{0, store.StrideBytes, len(data) - 1, len(data)} {
		var p Piece
		err := Get.Use(t.Context(), client, server, PieceRef{Index: given}, func(f PieceStream) (err error) {
			p, err = f.Whole()
			return err
		})
		if whole := given == len(data); whole != (err == nil) || whole && !bytes.Equal(p.Data, data) {
			t.Errorf("%d bytes of %d: %v", given, len(data), err)
		}
	}
	// A keeper that has the piece does not read it. That must use up neither streams nor the window.
	for range 2 * MaxStreams {
		if _, err := Put.Call(t.Context(), client, server, Piece{Data: data}.Stream()); err != nil {
			t.Fatal(err)
		}
	}
}

// A first packet is caught on its way to one socket of the test's, and sent to
// the server from another, which never answers: as from a forged address.
func TestNoReplyToAnUnprovenAddressOutgrowsItsRequest(t *testing.T) {
	_, server := endpoint(t, identity.Key{1}, NewMux())
	client, _ := endpoint(t, identity.Key{1}, nil)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go Held.Call(t.Context(), client, Contact{Addr: addrOf(socket.LocalAddr())}, nil)
	buf := make([]byte, 2000)
	sent, _ := socket.Read(buf)
	socket.WriteToUDPAddrPort(buf[:sent], server.Addr)
	received := 0
	for socket.SetReadDeadline(time.Now().Add(30 * time.Second)); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buf)
		if err != nil {
			break
		}
		if from == server.Addr {
			received += n
			socket.SetReadDeadline(time.Now().Add(time.Second))
		}
	}
	if received == 0 || received > sent {
		t.Fatalf("%d bytes for %d", received, sent)
	}
}

type tape struct{ bytes.Buffer }

func (*tape) SetReadDeadline(time.Time) error  { return nil }
func (*tape) SetWriteDeadline(time.Time) error { return nil }

func FuzzFrame(f *testing.F) {
	messages := func() []any {
		return []any{
			new(GossipRequest), new(GossipReply), new(SearchRequest), new(SearchReply), new(LocateRequest), new(LocateReply), new(ProbeReply), new(ReplicateRequest), new(PieceStream), new(PieceRef),
			new(HeldReply), new(Challenge), new(BeginRequest), new(PullRequest), new(ChunkRef), new(RegisterRequest), new(RegisterReply), new([]Ack), new([]store.ID),
		}
	}
	for _, m := range messages() {
		var out tape
		if flow, ok := m.(*PieceStream); ok {
			*flow = Piece{Data: []byte("corona")}.Stream()
		}
		writeMessage(task.Env{}, &out, 1, m)
		f.Add(out.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		kind, rest, err := readHead(task.Env{}, &tape{*bytes.NewBuffer(data)}, 0)
		if err != nil || rest.left > 2*int64(pieceFrameBytes) {
			return
		}
		body, err := readAll(rest, rest.left)
		if err != nil {
			return
		}
		if kind != 0 && strings.ContainsFunc(decodeError(kind, body).Error(), unicode.IsControl) {
			t.Fatal("a peer's text reaches the terminal raw")
		}
		if _, _, err := Ack(body).Open(identity.KeyOf(ed25519.NewKeyFromSeed(make([]byte, 32))), identity.Key{}); err == nil {
			t.Fatal("an ack opened with no signature")
		}
		for i, m := range messages() {
			if readMessage(bytes.NewReader(body), int64(len(body)), m) != nil {
				continue
			}
			var out tape
			if writeMessage(task.Env{}, &out, 0, m) != nil || len(out.Next(headBytes)) != headBytes || readMessage(&out, int64(out.Len()), messages()[i]) != nil {
				t.Fatalf("%T cannot be read back", m)
			}
		}
	})
}
