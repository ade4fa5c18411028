package machine

import (
	"io/fs"
	"os"
	"testing"
)

func TestIDIsTheSystemsOwnAndNotTheHostName(t *testing.T) {
	name, _ := os.Hostname()
	if again := orRandom(systemID()); ID() != again || ID() == name || len(ID()) < 32 {
		t.Errorf("the id is %q and then %q, on a computer called %q", ID(), again, name)
	}
}

func TestComputersWithNoIDDoNotCountAsOne(t *testing.T) {
	seen := map[string]bool{}
	for range 2 {
		seen[orRandom("", fs.ErrNotExist)], seen[orRandom("\n", nil)] = true, true
	}
	if len(seen) != 4 {
		t.Errorf("four computers got the ids %v", seen)
	}
}

func TestPlatformUUID(t *testing.T) {
	const listing = `+-o J314sAP  <class IOPlatformExpertDevice, id 0x100000220, registered>
    {
      "IOPlatformSerialNumber" = "C02XXXXXXXXX"
      "IOPlatformUUID" = "0A1B2C3D-4E5F-5061-8273-94A5B6C7D8E9"
    }`
	if got := platformUUID([]byte(listing)); got != "0A1B2C3D-4E5F-5061-8273-94A5B6C7D8E9" {
		t.Errorf("got %q", got)
	}
	if got := platformUUID(nil); got != "" {
		t.Errorf("got %q from nothing", got)
	}
}
