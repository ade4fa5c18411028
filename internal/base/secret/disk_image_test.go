package secret

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// diskWith returns zeros with some marks, and a key far behind them.
func diskWith(marks map[int]string) string {
	disk := make([]byte, 128<<10)
	for at, mark := range marks {
		copy(disk[at:], mark)
	}
	return string(disk) + keyLine
}

func checkAsImg(t *testing.T, content string) error {
	path := filepath.Join(t.TempDir(), "card.img")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return CheckFile(t.Context(), path)
}

func TestAPlainImageOfADiskCountsAsUnsearched(t *testing.T) {
	for name, marks := range map[string]map[int]string{
		"a Raspberry Pi's card": {446: "\x00\x00\x01\x40\x0c\x03\xe0\xff\x00\x20\x00\x00\x00\x00\x10\x00", 510: "\x55\xaa"},
		"GPT":                   {512: "EFI PART"},
		"ext4":                  {1024: "\x00\x03", 1048: "\x02", 1080: "\x53\xef\x01\x00\x01", 1100: "\x01"},
		"FAT32":                 {0: "\xeb\x58\x90mkfs.fat", 82: "FAT32   ", 510: "\x55\xaa"},
		"exFAT":                 {0: "\xeb\x76\x90EXFAT   ", 510: "\x55\xaa"},
		"ISO 9660":              {32768: "\x01CD001\x01"},
		"Btrfs":                 {65600: "_BHRfS_M"},
	} {
		disk := diskWith(marks)
		for packing, content := range map[string]string{"as it is": disk, "in zstd": zstdOf(disk), "in a tar file": tarOf(disk)} {
			if err := checkAsImg(t, content); !errors.Is(err, ErrUnopened) {
				t.Errorf("%s, %s: %v", name, packing, err)
			}
		}
	}
}

func TestAFrameThatHasADisksShortMarksByChanceIsNoImage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 200 {
		frame := make([]byte, 2*headBytes)
		random.Read(frame)
		for at := i % 3; at < len(frame) && i%3 < 2; at += 2 { // dark pixels of 16 bits, in either order of bytes
			frame[at], frame[at^1] = 0, frame[at^1]|8
		}
		copy(frame[510:], "\x55\xaa")
		copy(frame[1080:], "\x53\xef")
		if err := checkAsImg(t, string(frame)); err != nil {
			t.Fatalf("frame %d: %v", i, err)
		}
	}
	if err := checkAsImg(t, string(make([]byte, 1<<20))); err != nil {
		t.Errorf("a black frame: %v", err)
	}
}
