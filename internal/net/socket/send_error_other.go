//go:build !windows

package socket

import "syscall"

// EPERM is what Linux reports when a firewall drops the datagram, or its connection table is full.
var passingSendErrors = []error{
	syscall.ENOBUFS, syscall.ENOMEM, syscall.EAGAIN, syscall.EPERM, syscall.EADDRNOTAVAIL,
	syscall.ENETDOWN, syscall.ENETUNREACH, syscall.EHOSTDOWN, syscall.EHOSTUNREACH, syscall.ECONNREFUSED,
}
