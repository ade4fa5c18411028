//go:build !darwin

package machine

import "os"

// Boot returns an id that the system draws each time that it starts. It fails on Windows.
func Boot() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
