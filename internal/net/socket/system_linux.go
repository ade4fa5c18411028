//go:build !plainudp

package socket

import (
	"cmp"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const receiveBatch = 8

// system moves many trains a call, with recvmmsg, sendmmsg, UDP_GRO and
// UDP_SEGMENT. The socket never blocks, so the calls are raw: an ordinary one
// would wake the runtime's monitor thread, which costs more than the call.
type system struct {
	socket *Socket
	raw    syscall.RawConn
	family int

	mu    sync.Mutex
	twins []*os.File

	in        [receiveBatch]messageBuffers
	inHeaders [receiveBatch]messageHeader
}

// sender is one outbox's part of the system.
type sender struct {
	outbox     *outbox
	raw        syscall.RawConn
	out        [maxTrains]messageBuffers
	outHeaders [maxTrains]messageHeader
	sending    []train
	sendAll    func(fd uintptr) // made once, because each closure would allocate
}

func newSender(o *outbox) *sender {
	y := &sender{outbox: o, raw: o.socket.system.raw}
	if o.patient {
		y.raw = cmp.Or(o.socket.system.openTwin(), y.raw)
	}
	y.sendAll = y.sendTrains
	return y
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// messageBuffers holds what one messageHeader points to.
type messageBuffers struct {
	vector  unix.Iovec
	control [controlBytes]byte
	address unix.RawSockaddrInet6
}

func (e *messageBuffers) header(data []byte, addressBytes, controlBytes int) messageHeader {
	e.vector.Base = &data[0]
	e.vector.SetLen(len(data))
	h := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&e.address)), Namelen: uint32(addressBytes), Iov: &e.vector, Control: &e.control[0]}
	h.SetIovlen(1)
	h.SetControllen(controlBytes)
	return messageHeader{Msghdr: h}
}

func newSystem(s *Socket) (*system, error) {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	y := &system{socket: s, raw: raw}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // without it, trains come apart
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		y.family, optionErr = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	})
	if err != nil {
		return nil, err
	}
	return y, optionErr
}

// receive stays inside one RawConn.Read until the socket closes. The poller is edge-triggered
// and a short batch proves the queue empty, so no call is spent on EAGAIN.
func (y *system) receive(batchDone func()) error {
	buffers := make([]byte, receiveBatch*maxUDPBytes)
	buffer := func(i int) []byte { return buffers[i*maxUDPBytes:][:maxUDPBytes] }
	filled := receiveBatch
	var failure error
	err := y.raw.Read(func(fd uintptr) bool {
		for !y.socket.closed.Load() {
			for i := range filled {
				y.inHeaders[i] = y.in[i].header(buffer(i), unix.SizeofSockaddrInet6, controlBytes)
			}
			n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&y.inHeaders[0])), receiveBatch, 0, 0, 0)
			if errno == unix.EAGAIN {
				return false
			} else if errno != 0 {
				failure = os.NewSyscallError("recvmmsg", errno)
				return true
			}
			filled = int(n)
			for i := range filled {
				h, e := &y.inHeaders[i], &y.in[i]
				y.socket.demux(readAddress(&e.address), buffer(i)[:h.length], readControl(e.control[:h.Controllen]))
			}
			batchDone()
			if filled < receiveBatch {
				return false
			}
			runtime.Gosched() // a flood must not starve QUIC and the player
		}
		failure = net.ErrClosed
		return true
	})
	if err != nil {
		return err
	}
	return failure
}

func (y *sender) send(trains []train) {
	s := y.outbox.socket
	for i := range trains {
		t, e := &trains[i], &y.out[i]
		control := e.control[:0]
		if len(t.data) > t.segment {
			control = appendSegmentSize(control, t.segment)
		}
		if t.path.Local.IsValid() {
			control = appendSource(control, t.path.Local)
		}
		y.outHeaders[i] = e.header(t.data, writeAddress(&e.address, s.nat64.Out(t.path.Remote), s.system.family), len(control))
	}
	y.sending = trains
	if err := y.raw.Control(y.sendAll); err != nil {
		s.refused(err)
	}
}

func (y *sender) sendTrains(fd uintptr) {
	for next := 0; next < len(y.sending); {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&y.outHeaders[next])), uintptr(len(y.sending)-next), unix.MSG_DONTWAIT, 0, 0)
		switch errno {
		case 0:
			next += int(n)
		case unix.EAGAIN:
			if !y.outbox.patient || !awaitRoom(fd) {
				return // the uplink is far behind
			}
		default:
			// The device cannot segment, the local address has gone, or there is no route.
			y.outbox.socket.sendSingly(&y.sending[next])
			next++
		}
	}
}

// awaitRoom reports whether the network card has soon taken half of the socket's buffer.
func awaitRoom(fd uintptr) bool {
	const milliseconds = 10
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, milliseconds)
	return n > 0 || err == unix.EINTR
}
