package codec_test

import (
	"slices"
	"testing"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

func TestADamagedMagicIsNotALaterVersion(t *testing.T) {
	const magic = "UMBK\x00\x00\x00\x01"
	for at := range len(magic) {
		for value := range 256 {
			file := codec.EncodeFile(magic, "sun")
			file[at] = byte(value)
			var got string
			err := codec.DecodeFile(file, magic, &got)
			if later := at == len(magic)-1 && slices.Contains([]int{2, 4, 7, 8, 11, 13, 14}, value); later && err != disk.ErrVersion || !later && got != "sun" {
				t.Fatalf("with byte %d set to %d, the file gave %q and %v", at, value, got, err)
			}
		}
	}
}
