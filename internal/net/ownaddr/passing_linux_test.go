package ownaddr

import (
	"fmt"
	"testing"
)

func TestALinkLeavesOutTemporaryAndDeprecatedAddresses(t *testing.T) {
	passing := passingIn(`20010db8000000000000000000000001 02 40 00 01     eth0
20010db8000000000000000000000002 02 40 00 a0     eth0
20010db8000000000000000000000003 02 40 00 80     eth0
`)
	for own, want := range map[string]string{
		"2001:db8::1/64 2001:db8::2/64 2001:db8::3/64": "[2001:db8::3]",
		"2001:db8::1/64 fd00::1/64 192.168.1.5/24":     "[192.168.1.5 2001:db8::1]", // it is better than none
	} {
		if got := fmt.Sprint(widest(interfaces(own), passing...)); got != want {
			t.Errorf("%s: %s, want %s", own, got, want)
		}
	}
}
