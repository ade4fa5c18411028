package machine

import "syscall"

// Boot returns an id that the system draws each time that it starts.
func Boot() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }
