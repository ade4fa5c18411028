package invite

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

const (
	maxHostName = 253
	maxLabel    = 63
)

// Address is a UDP port on a host, which is an IP address or a DNS name.
type Address struct {
	Host string
	Port uint16
}

// AddressOf gives the link form of a socket address.
func AddressOf(addr netip.AddrPort) Address {
	return Address{Host: addr.Addr().Unmap().WithZone("").String(), Port: addr.Port()}
}

// String leaves out an IPv6 address's brackets, which zsh would take for a
// pattern. The port is never optional, so the last colon is unambiguous.
func (a Address) String() string { return a.Host + ":" + strconv.Itoa(int(a.Port)) }

// ParseAddress reads HOST:PORT. An IPv6 host may stand in brackets.
func ParseAddress(text string) (Address, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if strings.Contains(text, "://") {
		return Address{}, fmt.Errorf("%q should be a host's name, such as example.org, and not a web address", text)
	}
	colon := strings.LastIndexByte(text, ':')
	port, err := strconv.ParseUint(text[colon+1:], 10, 16)
	if colon < 0 || err != nil || port == 0 {
		return Address{}, fmt.Errorf("%q needs a port from 1 to 65535, as in example.org:7400", text)
	}
	host := strings.TrimSuffix(strings.TrimPrefix(text[:colon], "["), "]")
	if ip, err := netip.ParseAddr(host); err == nil {
		address := AddressOf(netip.AddrPortFrom(ip, uint16(port)))
		if ip, _ = address.IP(); ip.IsUnspecified() || ip.IsMulticast() {
			return Address{}, fmt.Errorf("%s is not the address of one host", ip)
		}
		return address, nil
	}
	if host = strings.TrimSuffix(host, "."); !isHostName(host) { // DNS tools write names with a final dot
		return Address{}, fmt.Errorf("%q is neither an IP address nor a host name", host)
	}
	return Address{Host: host, Port: uint16(port)}, nil
}

// IP returns the host as an IP address, or false if it is a name.
func (a Address) IP() (netip.Addr, bool) {
	ip, err := netip.ParseAddr(a.Host)
	return ip, err == nil
}

func isHostName(host string) bool {
	// A name of digits and dots alone is a mistyped IPv4 address.
	if len(host) > maxHostName || strings.Trim(host, "0123456789.") == "" {
		return false
	}
	for label := range strings.SplitSeq(host, ".") {
		if label == "" || len(label) > maxLabel || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return false
		}
	}
	return true
}
