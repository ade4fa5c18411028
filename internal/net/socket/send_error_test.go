package socket

import (
	"bytes"
	"net"
	"os"
	"sync/atomic"
	"testing"
)

// failingConn fails every tenth send, with each of the passing errors in turn.
type failingConn struct {
	udpConn
	sends atomic.Int64
}

func (c *failingConn) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (int, int, error) {
	if n := int(c.sends.Add(1)); n%10 == 3 {
		return 0, 0, &net.OpError{Op: "write", Err: os.NewSyscallError("sendmsg", passingSendErrors[n/10%len(passingSendErrors)])}
	}
	return c.udpConn.WriteMsgUDP(b, oob, addr)
}

func TestAFailedSendDoesNotEndAQUICConnection(t *testing.T) {
	from, _ := serve(t, "127.0.0.1:0")
	to, _ := serve(t, "127.0.0.1:0")
	from.shared.conn = &failingConn{udpConn: from.conn}
	data := bytes.Repeat([]byte("eclipse "), 1<<16)
	var got bytes.Buffer
	transfer(t, from.QUIC(), to.QUIC(), data, 1, &got)
	if !bytes.Equal(got.Bytes(), data) {
		t.Errorf("%d of %d bytes arrived", got.Len(), len(data))
	}
	if isDatagramLoss(net.ErrClosed) {
		t.Error("a closed socket passes for a lost datagram")
	}
}
