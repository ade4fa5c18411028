package portmap

import (
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
)

// forwarding is one row of the router's table.
type forwarding struct {
	to           string // host:port inside the house
	leaseSeconds uint32
}

// routerState is the fake router's settings and memory. Tests change it
// through fakeRouter.with.
type routerState struct {
	pcp, natPMP, uPnP bool
	longestLease      uint32                       // in seconds, for PCP and NAT-PMP
	refuse            func(soapAction) (fault int) // may be nil
	controlPath       string
	service           string // the WAN service's type
	location          string // the host that search answers point to
	outside           netip.Addr
	onlyPermanent     bool

	table                          map[uint16]forwarding // by outside port
	neighbourVisits                int
	searches, additions, deletions int
}

// fakeRouter speaks enough PCP, NAT-PMP, SSDP and SOAP to stand in for a home
// router. It lives until the test process exits.
type fakeRouter struct {
	mu    sync.Mutex
	state routerState
}

func (r *fakeRouter) with(f func(*routerState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.state)
}

func startRouter() (*fakeRouter, error) {
	r := &fakeRouter{state: routerState{
		service:      "WANIPConnection:1",
		location:     routerIP,
		longestLease: 2,
		controlPath:  "/up",
		outside:      netip.MustParseAddr("203.0.113.7"),
		table:        map[uint16]forwarding{},
	}}
	lan, err := net.InterfaceByName("lan")
	if err != nil {
		return nil, err
	}
	pmp, err1 := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(routerIP), Port: 5351})
	search, err2 := net.ListenMulticastUDP("udp4", lan, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	control, err3 := net.Listen("tcp4", ":5000")
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	go r.answer(pmp, (*routerState).answerNATPMP)
	go r.answer(search, (*routerState).answerSearch)
	go http.Serve(control, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.with(func(s *routerState) { s.answerHTTP(w, req) })
	}))
	return r, nil
}

func (r *fakeRouter) answer(conn *net.UDPConn, reply func(*routerState, []byte, netip.Addr) []byte) {
	buf := make([]byte, 2048)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		r.with(func(s *routerState) {
			if out := reply(s, buf[:n], from.Addr().Unmap()); out != nil {
				conn.WriteToUDPAddrPort(out, from)
			}
		})
	}
}

func (s *routerState) answerNATPMP(req []byte, from netip.Addr) []byte {
	const unsupportedVersion = 1
	switch {
	case req[0] == 2 && s.pcp:
		return s.answerPCP(req, from)
	case !s.natPMP:
		return nil
	case req[0] != 0:
		return []byte{0, req[1] | 0x80, 0, unsupportedVersion, 0, 0, 0, 1}
	}
	be := binary.BigEndian
	reply := []byte{0, req[1] | 0x80, 0, 0, 0, 0, 0, 1}
	if req[1] == 0 {
		return append(reply, s.outside.AsSlice()...)
	}
	inside := be.Uint16(req[4:])
	outside, lease := s.grant(netip.AddrPortFrom(from, inside).String(), be.Uint16(req[6:]), be.Uint32(req[8:]))
	return be.AppendUint32(be.AppendUint16(be.AppendUint16(reply, inside), outside), lease)
}

// answerPCP reads the fields at the offsets that RFC 6887 gives, so as not to share the client's mistakes.
func (s *routerState) answerPCP(req []byte, from netip.Addr) []byte {
	if len(req) != 60 || req[1] != 1 || req[36] != 17 || netip.AddrFrom16([16]byte(req[8:])) != netip.AddrFrom16(from.As16()) {
		return nil
	}
	be := binary.BigEndian
	outside, lease := s.grant(netip.AddrPortFrom(from, be.Uint16(req[40:])).String(), be.Uint16(req[42:]), be.Uint32(req[4:]))
	reply := append(be.AppendUint32([]byte{2, 0x81, 0, 0}, lease), make([]byte, 16)...)
	addr := s.outside.As16()
	return append(be.AppendUint16(append(reply, req[24:42]...), outside), addr[:]...)
}

// grant replaces a client's mapping, or deletes it if the lease is zero.
func (s *routerState) grant(to string, outside uint16, lease uint32) (uint16, uint32) {
	if lease == 0 {
		s.deletions++
	}
	for port, row := range s.table {
		if row.to == to {
			delete(s.table, port)
		}
	}
	if lease > 0 {
		for s.table[outside].to != "" {
			outside++
		}
		lease = min(lease, s.longestLease) // a router may grant less than was asked
		s.table[outside] = forwarding{to, lease}
	}
	return outside, lease
}

func (s *routerState) answerSearch(req []byte, _ netip.Addr) []byte {
	if !s.uPnP || !strings.Contains(string(req), searchTarget) {
		return nil
	}
	s.searches++
	return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:fake\r\nLOCATION: http://%s:5000/root.xml\r\n\r\n",
		searchTarget, s.location)
}

func (s *routerState) answerHTTP(w http.ResponseWriter, req *http.Request) {
	if strings.HasPrefix(req.Host, neighbourIP) {
		s.neighbourVisits++
	}
	if req.Method == http.MethodGet {
		fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>
			<service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/down</controlURL></service>
			<service><serviceType>urn:schemas-upnp-org:service:%s</serviceType><controlURL>%s</controlURL></service>
			</serviceList></device></root>`, s.service, s.controlPath)
		return
	}
	var call struct {
		Body struct {
			Action soapAction `xml:",any"`
		}
	}
	if err := xml.NewDecoder(req.Body).Decode(&call); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	body, fault := "<r><NewExternalIPAddress>0.0.0.0</NewExternalIPAddress></r>", 0
	if req.URL.Path == s.controlPath {
		body, fault = s.perform(call.Body.Action)
	}
	if fault != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", fault)
	}
	fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, body)
}

type soapAction struct {
	XMLName                                         xml.Name
	NewExternalPort                                 uint16
	NewProtocol, NewInternalClient, NewInternalPort string
	NewLeaseDuration                                uint32
}

func (s *routerState) perform(a soapAction) (body string, fault int) {
	const invalidAction, noSuchEntry = 401, 714
	switch {
	case !strings.HasSuffix(a.XMLName.Space, s.service):
		return "", invalidAction
	case a.XMLName.Local == "GetExternalIPAddress":
		return fmt.Sprintf("<r><NewExternalIPAddress>%v</NewExternalIPAddress></r>", s.outside), 0
	case a.NewProtocol != "UDP":
		return "", invalidAction
	case a.XMLName.Local == "DeletePortMapping":
		delete(s.table, a.NewExternalPort)
		s.deletions++
		return "<r/>", 0
	case a.XMLName.Local == "GetSpecificPortMappingEntry":
		host, port, found := strings.Cut(s.table[a.NewExternalPort].to, ":")
		if !found {
			return "", noSuchEntry
		}
		return fmt.Sprintf(`<r><NewInternalPort>%s</NewInternalPort><NewInternalClient>%s</NewInternalClient>
			<NewEnabled>1</NewEnabled><NewLeaseDuration>0</NewLeaseDuration></r>`, port, host), 0
	case s.refuse != nil:
		if fault := s.refuse(a); fault != 0 {
			return "", fault
		}
	}
	s.additions++
	to := a.NewInternalClient + ":" + a.NewInternalPort
	if row, taken := s.table[a.NewExternalPort]; taken && row.to != to {
		return "", faultPortTaken
	}
	if s.onlyPermanent && a.NewLeaseDuration != 0 {
		return "", faultOnlyPermanent
	}
	s.table[a.NewExternalPort] = forwarding{to, a.NewLeaseDuration}
	return "<r/>", 0
}
