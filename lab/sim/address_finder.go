package sim

import (
	"net/netip"
	"reflect"
	"sync"

	"umbra/internal/net/wire"
)

// appendAddresses finds the addresses anywhere in a message, so that one with new fields needs no change here.
func appendAddresses(found []netip.AddrPort, m wire.Message) []netip.AddrPort {
	return findByType(found, reflect.ValueOf(m))
}

// An addressFinder appends the addresses in a value of one type. It looks only at the parts that can have any, and copies none.
type addressFinder func(found []netip.AddrPort, v reflect.Value) []netip.AddrPort

var addressFinders sync.Map // reflect.Type -> addressFinder

// findByType is the addressFinder for a value of any type, or for none.
func findByType(found []netip.AddrPort, v reflect.Value) []netip.AddrPort {
	if !v.IsValid() {
		return found
	}
	known, ok := addressFinders.Load(v.Type())
	if !ok {
		known, _ = addressFinders.LoadOrStore(v.Type(), newAddressFinder(v.Type()))
	}
	if find := known.(addressFinder); find != nil {
		return find(found, v)
	}
	return found
}

// newAddressFinder returns nil for a type that cannot have an address. The type must not contain itself, and no message's does.
func newAddressFinder(t reflect.Type) addressFinder {
	switch t {
	case reflect.TypeFor[netip.AddrPort]():
		return finderOf(func(addr netip.AddrPort) netip.AddrPort { return addr })
	case reflect.TypeFor[netip.Addr]():
		return finderOf(func(addr netip.Addr) netip.AddrPort { return netip.AddrPortFrom(addr, 0) })
	case reflect.TypeFor[wire.Server]():
		return finderOf(wire.Server.Addr)
	}
	switch t.Kind() {
	case reflect.Interface:
		return func(found []netip.AddrPort, v reflect.Value) []netip.AddrPort { return findByType(found, v.Elem()) }
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return finderInElements(newAddressFinder(t.Elem()))
	case reflect.Struct:
		return finderInFields(t)
	}
	return nil
}

func finderOf[T any](address func(T) netip.AddrPort) addressFinder {
	return func(found []netip.AddrPort, v reflect.Value) []netip.AddrPort {
		value, _ := reflect.TypeAssert[T](v)
		return append(found, address(value))
	}
}

func finderInElements(find addressFinder) addressFinder {
	if find == nil {
		return nil
	}
	return func(found []netip.AddrPort, v reflect.Value) []netip.AddrPort {
		if v.Kind() != reflect.Pointer {
			for i := range v.Len() {
				found = find(found, v.Index(i))
			}
		} else if !v.IsNil() {
			found = find(found, v.Elem())
		}
		return found
	}
}

func finderInFields(t reflect.Type) addressFinder {
	type field struct {
		index int
		find  addressFinder
	}
	var fields []field
	for i := range t.NumField() {
		if !t.Field(i).IsExported() {
			continue
		}
		if find := newAddressFinder(t.Field(i).Type); find != nil {
			fields = append(fields, field{i, find})
		}
	}
	if fields == nil {
		return nil
	}
	return func(found []netip.AddrPort, v reflect.Value) []netip.AddrPort {
		for _, f := range fields {
			found = f.find(found, v.Field(f.index))
		}
		return found
	}
}
