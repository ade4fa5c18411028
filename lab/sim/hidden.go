package sim

import (
	"net/netip"
	"reflect"
	"slices"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// This file watches who learns a hidden origin's address: from the link or from a message. One that writes to it has learnt it too.

func (p *process) mayLearn() bool { return p.host.sim.hidden != [2]bool{} && !p.knowsHiddenOrigin }

// learns takes addresses that the process has been given, or has used.
func (p *process) learns(addrs ...netip.AddrPort) {
	if p.mayLearn() && slices.ContainsFunc(addrs, p.host.sim.isHiddenOrigin) {
		p.knowsHiddenOrigin = true
		p.observe(check.Observation{Kind: check.SawHiddenOrigin})
	}
}

// learnsFrom takes a packet that the process has received.
func (p *process) learnsFrom(packet *wire.Packet) {
	if p.mayLearn() {
		p.learns(appendAddresses([]netip.AddrPort{packet.Addr}, reflect.ValueOf(packet.Msg))...)
	}
}

func (s *simulation) isHiddenOrigin(addr netip.AddrPort) bool {
	if !addr.IsValid() || wire.IsIndoors(addr) {
		return false
	}
	e := netmodel.EndpointOf(addr)
	host := int(e.IP & hostMask)
	return !e.IsPrivate() && e.IP>>24 >= firstNetwork && host < len(s.hidden) && s.hidden[host]
}

// appendAddresses finds the addresses anywhere in a message, so that one with new fields needs no change here.
func appendAddresses(found []netip.AddrPort, v reflect.Value) []netip.AddrPort {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return appendAddresses(found, v.Elem())
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			found = appendAddresses(found, v.Index(i))
		}
	case reflect.Struct:
		if !v.CanInterface() {
			break
		}
		switch value := v.Interface().(type) {
		case netip.AddrPort:
			return append(found, value)
		case netip.Addr:
			return append(found, netip.AddrPortFrom(value, 0))
		case wire.Server:
			return append(found, value.Addr())
		}
		for i := range v.NumField() {
			found = appendAddresses(found, v.Field(i))
		}
	}
	return found
}
