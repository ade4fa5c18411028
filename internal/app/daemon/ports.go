package daemon

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"umbra/internal/app/datadir"
)

const portsFile = "ports.json"

// Port describes one of a role's listeners.
type Port struct {
	Flag  string // the name of the flag that sets it
	Host  string // used if the flag is absent, or gives only a number
	Usual uint16 // tried if the flag is absent; zero if there is none
}

// ports remembers, by flag, where a process listened. Links, encoders, players
// and other keepers hold those ports, so a restart takes the same ones.
type ports struct{ last, now map[string]uint16 }

func (d *Daemon) loadPorts() error {
	if err := d.Dir.Load(portsFile, &d.ports.last); errors.Is(err, datadir.ErrDamaged) {
		d.Log.Warn("the last start's ports are not known, so this one may use others", "err", err)
	} else if err != nil {
		return err
	}
	d.ports.now = map[string]uint16{}
	maps.Copy(d.ports.now, d.ports.last)
	return nil
}

// LastPort returns the port that an earlier process on this folder bound, or zero.
func (d *Daemon) LastPort(p Port) uint16 { return d.ports.last[p.Flag] }

// Bind calls listen with the address that a flag's value stands for. If the
// value names a port, only that one is tried. Otherwise Bind takes the first free one
// of these: the last start's port, the usual one if the flag is absent, and any port.
func (d *Daemon) Bind(p Port, value string, listen func(addr string) (net.Addr, error)) error {
	host, port, err := p.split(value)
	if err != nil {
		return err
	}
	var choices []uint16
	if last := d.LastPort(p); port == 0 && last != 0 {
		choices = append(choices, last)
	}
	if value == "" && p.Usual != 0 {
		choices = append(choices, p.Usual)
	}
	for _, choice := range append(choices, port) {
		var bound net.Addr
		if bound, err = listen(net.JoinHostPort(host, strconv.Itoa(int(choice)))); err == nil {
			d.ports.now[p.Flag] = bound.(interface{ AddrPort() netip.AddrPort }).AddrPort().Port()
			return nil
		}
	}
	return fmt.Errorf("--%s: %w", p.Flag, err)
}

// BindTCP is Bind for a TCP listener, which Close closes.
func (d *Daemon) BindTCP(p Port, value string) (listener net.Listener, err error) {
	err = d.Bind(p, value, func(addr string) (net.Addr, error) {
		if listener, err = net.Listen("tcp", addr); err != nil {
			return nil, err
		}
		d.closers = append(d.closers, listener)
		return listener.Addr(), nil
	})
	return listener, err
}

// Check fails for a value that is not an address.
func (p Port) Check(value string) error {
	_, _, err := p.split(value)
	return err
}

// split reads HOST:PORT, :PORT (every address), PORT or nothing.
func (p Port) split(value string) (host string, port uint16, err error) {
	host, number := p.Host, strings.TrimSpace(value)
	if number == "" {
		return host, 0, nil
	}
	if strings.Contains(number, ":") {
		host, number, _ = net.SplitHostPort(number) // an error leaves no number
	}
	n, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return "", 0, fmt.Errorf("--%s %q is not an address such as 127.0.0.1:7400, [::1]:7400 or :7400", p.Flag, value)
	}
	return host, uint16(n), nil
}
