//go:build !darwin && !windows

package machine

// systemID is the id that Linux draws at each boot. /etc/machine-id would not
// do: computers cloned from one image share it, and containers on one computer do not.
func systemID() (string, error) { return Boot() }
