package machine

import "os/exec"

// systemID is the hardware's id. The sysctl kern.uuid would not do: it names
// the kernel's build, which all Macs with one version of macOS share.
func systemID() (string, error) {
	listing, err := exec.Command("/usr/sbin/ioreg", "-rd1", "-c", "IOPlatformExpertDevice").Output()
	return platformUUID(listing), err
}
