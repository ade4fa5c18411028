package media

import (
	"encoding/binary"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Units splits a picture into its NAL units, each of which follows a big-endian length of
// lengthSize bytes. It takes any number of units, and leaves out empty ones. They point into data.
func Units(data []byte, lengthSize int) ([][]byte, error) {
	var units [][]byte
	for len(data) >= lengthSize {
		var size uint64
		for _, b := range data[:lengthSize] {
			size = size<<8 | uint64(b)
		}
		if data = data[lengthSize:]; size > uint64(len(data)) {
			return nil, errors.New("a NAL unit is cut short")
		}
		if size > 0 {
			units = append(units, data[:size])
		}
		data = data[size:]
	}
	return units, nil
}

func hasIDRSlice(f Frame) bool {
	units, _ := Units(f.Data, 4)
	return h264.IsRandomAccess(units)
}

// JoinUnits returns a Frame's Data for these NAL units.
func JoinUnits(units [][]byte) []byte {
	size := 0
	for _, unit := range units {
		size += 4 + len(unit)
	}
	data := make([]byte, 0, size)
	for _, unit := range units {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(unit))), unit...)
	}
	return data
}
