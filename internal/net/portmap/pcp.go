package portmap

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	pcpPort     = 5351
	pcpVersion  = 2
	pcpMap      = 1
	pcpResponse = 0x80
	pcpSends    = 3
	protocolUDP = 17
)

// pcpMessage is a MAP request or response (RFC 6887, sections 7 and 11.1).
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	LifetimeSeconds            uint32
	Client                     [16]byte // in a request only
	Nonce                      [12]byte
	Protocol                   uint8
	_                          [3]byte
	InsidePort, OutsidePort    uint16
	OutsideAddr                [16]byte
}

// pcp maps through the Port Control Protocol. Repeating a request renews the
// mapping, or makes it again if the router has restarted.
type pcp struct {
	gateway netip.Addr
	nonce   [12]byte // proves to the router that the mapping is ours
	inside  uint16
	outside netip.AddrPort // the address to ask for: the last one granted
	granted bool
}

func newPCP(gateway netip.Addr, port uint16) *pcp {
	r := &pcp{gateway: gateway, inside: port, outside: netip.AddrPortFrom(netip.IPv4Unspecified(), port)}
	rand.Read(r.nonce[:])
	return r
}

func (*pcp) String() string { return "PCP" }

func (r *pcp) forward(_ context.Context, lease time.Duration) (netip.AddrPort, time.Duration, error) {
	answer, err := r.request(lease)
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	r.granted, r.outside = true, netip.AddrPortFrom(netip.AddrFrom16(answer.OutsideAddr).Unmap(), answer.OutsidePort)
	return r.outside, time.Duration(answer.LifetimeSeconds) * time.Second, nil
}

func (r *pcp) remove(context.Context) error {
	if !r.granted {
		return nil
	}
	r.outside = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	_, err := r.request(0)
	return err
}

// request takes removeTimeout at most. It is not cut short at exit, so that a mapping which it makes is known and removed.
func (r *pcp) request(lease time.Duration) (answer pcpMessage, err error) {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.gateway, pcpPort)))
	if err != nil {
		return answer, err
	}
	defer conn.Close()
	question := pcpMessage{
		Version: pcpVersion, Opcode: pcpMap, LifetimeSeconds: uint32(lease.Seconds()),
		Client: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().As16(), Nonce: r.nonce, Protocol: protocolUDP,
		InsidePort: r.inside, OutsidePort: r.outside.Port(), OutsideAddr: r.outside.Addr().As16(),
	}
	for range pcpSends {
		if err := binary.Write(conn, binary.BigEndian, question); err != nil {
			return answer, err
		}
		conn.SetReadDeadline(time.Now().Add(removeTimeout / pcpSends))
		if answer, err = r.readAnswer(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return answer, err
}

// readAnswer skips datagrams that do not answer this client's request.
func (r *pcp) readAnswer(conn net.Conn) (m pcpMessage, err error) {
	const largestMessage = 1100
	buffer := make([]byte, largestMessage)
	for {
		n, err := conn.Read(buffer)
		if err != nil {
			return m, err
		}
		if n > 0 && buffer[0] != pcpVersion {
			return m, fmt.Errorf("the router speaks version %d", buffer[0])
		}
		err = binary.Read(bytes.NewReader(buffer[:n]), binary.BigEndian, &m)
		if err != nil || m.Opcode != pcpMap|pcpResponse || m.Nonce != r.nonce || m.Protocol != protocolUDP || m.InsidePort != r.inside {
			continue
		}
		if m.Result != 0 {
			return m, fmt.Errorf("the router refused with result code %d", m.Result)
		}
		return m, nil
	}
}
