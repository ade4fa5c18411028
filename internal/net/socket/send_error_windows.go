package socket

import "golang.org/x/sys/windows"

var passingSendErrors = []error{
	windows.WSAENOBUFS, windows.WSAEWOULDBLOCK, windows.WSAEADDRNOTAVAIL, windows.WSAENETDOWN, windows.WSAENETUNREACH,
	windows.WSAENETRESET, windows.WSAEHOSTDOWN, windows.WSAEHOSTUNREACH, windows.WSAECONNRESET,
	windows.ERROR_NETWORK_UNREACHABLE, windows.ERROR_HOST_UNREACHABLE, windows.ERROR_PORT_UNREACHABLE,
}
