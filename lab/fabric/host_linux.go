package fabric

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const device = "wan0"

// Host is one computer of the lab: a network namespace plugged into the
// switch. Only descriptors hold it, so it goes when the lab does.
type Host struct {
	sw        *Switch
	line      Line
	tun       int
	namespace *os.File
}

// AddHost makes a host and plugs it in. It needs the isolation that Isolate gives.
func (sw *Switch) AddHost(l Line) (*Host, error) {
	h := &Host{sw: sw, line: l, tun: -1}
	err := onSpareThread(h.create)
	if err == nil {
		err = sw.plug(h.tun, l)
	}
	if err != nil {
		h.release()
		return nil, fmt.Errorf("make host %d: %w", l.Host, err)
	}
	return h, nil
}

func (h *Host) create() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	if err := h.openTUN(); err != nil {
		return fmt.Errorf("open a TUN device: %w", err)
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
		return fmt.Errorf("raise the loopback device: %w", err)
	}
	return h.setAddresses(nil)
}

func (h *Host) openTUN() (err error) {
	if h.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(h.tun, unix.TUNSETIFF, request); err != nil {
		return err
	}
	// Before Linux 6.2 this fails, and the kernel splits each send itself:
	// slower, and otherwise the same.
	_ = unix.IoctlSetInt(h.tun, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_USO4|unix.TUN_F_USO6)
	return nil
}

// ownAddresses are those that the host's device has, one for each of its families.
func (l Line) ownAddresses() (own []netip.Prefix) {
	for _, ipv6 := range []bool{false, true} {
		if e := l.Own(uint32(l.Address), ipv6); l.Family.Reaches(e) {
			addr := e.AddrPort().Addr()
			bits := addr.BitLen()
			if l.SharesLine() {
				bits = bits * 3 / 4 // a prefix that holds its housemates
			}
			own = append(own, netip.PrefixFrom(addr, bits))
		}
	}
	return own
}

// setAddresses gives the device its addresses and routes, in place of old.
func (h *Host) setAddresses(old []netip.Prefix) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	network := func(p netip.Prefix) *net.IPNet {
		return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
	}
	err = netlink.LinkSetUp(link)
	for i, own := range h.line.ownAddresses() {
		if slices.Contains(old, own) {
			continue
		}
		err = errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: network(own), Flags: unix.IFA_F_NODAD}))
		if old != nil {
			err = errors.Join(err, netlink.AddrDel(link, &netlink.Addr{IPNet: network(old[i])}))
		}
		everywhere := network(netip.PrefixFrom(own.Addr(), 0).Masked())
		err = errors.Join(err, netlink.RouteReplace(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: everywhere, Scope: netlink.SCOPE_LINK}))
	}
	return err
}

// SetLine changes the host's connection. Calls must not overlap. A host behind
// a NAT cannot see that its IPv4 address changed, but loses all its flows.
func (h *Host) SetLine(l Line) error {
	old := h.line.ownAddresses()
	h.line = l
	s := h.sw.shard(l.Address.Host())
	s.do(func() { s.ports[l.Host].set(s.sw.now(), l) })
	if slices.Equal(old, l.ownAddresses()) {
		return nil
	}
	return h.Do(func() error { return h.setAddresses(old) })
}

// Do runs f inside the host. What f opens stays there; goroutines that it
// starts are outside.
func (h *Host) Do(f func() error) error {
	return onSpareThread(func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter a host: %w", err)
		}
		return f()
	})
}

// Start starts a program on the host, at ordinary priority.
func (h *Host) Start(cmd *exec.Cmd) error { return h.Do(func() error { return startOrdinary(cmd) }) }

// Run runs a program to its end on no host, at ordinary priority.
func Run(cmd *exec.Cmd) error {
	if err := onSpareThread(func() error { return startOrdinary(cmd) }); err != nil {
		return err
	}
	return cmd.Wait()
}

// startOrdinary gives up the thread's real-time priority, which the program would inherit.
func startOrdinary(cmd *exec.Cmd) error {
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: ownNice()}, 0); err != nil {
		return err
	}
	return cmd.Start()
}

// Dial connects from the host to a literal address, such as one on its loopback.
func (h *Host) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Do(func() (err error) {
		conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Close unplugs the host for good. That takes tens of milliseconds in the
// kernel, so close many hosts at once.
func (h *Host) Close() {
	h.sw.unplug(h.line)
	h.release()
}

func (h *Host) release() {
	if h.tun >= 0 {
		unix.Close(h.tun)
	}
	h.namespace.Close()
}

// onSpareThread runs f on a thread that is then thrown away, so that f may
// change its namespace and priority.
func onSpareThread(f func() error) error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		result <- f()
	}()
	return <-result
}

// ownNice is the calling thread's niceness. The system call returns 20 less it.
func ownNice() int32 {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // cannot fail for oneself
	return int32(20 - priority)
}
