package secret

// A plain copy of a disk or a memory card has no first bytes of its own, and its usual name, .img, is one for frames too.
// It is known by its partition table or its file system. A mark of two bytes would be in one frame of 65,536, so the fields beside it are checked too.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// diskHeadBytes reach to the end of the last of diskMarks.
const diskHeadBytes = 0x10048

var diskMarks = []struct {
	at    int
	bytes string
}{
	{0, "XFSB\x00\x00"}, {0, "LUKS\xba\xbe"}, {0, "UBI#\x01"}, {0, "\x3a\xff\x26\xed\x01\x00"}, // the last is Android's sparse image
	{3, "EXFAT   "}, {3, "NTFS    "}, {3, "-FVE-FS-"}, {54, "FAT12   "}, {54, "FAT16   "}, {82, "FAT32   "},
	{32, "NXSB\x00"}, {64, "\x7f\x10\xda\xbe\x01\x00"}, // APFS, VirtualBox
	{512, "EFI PART"}, {4096, "EFI PART"}, {512, "LABELONE"}, // GPT with both sizes of sector, LVM
	{1024, "\x10\x20\xf5\xf2\x01\x00"}, {1024, "\xe2\xe1\xf5\xe0"}, {1024, "H+\x00\x04\x80\x00"}, {1024, "HX\x00\x05\x80\x00"}, // F2FS, EROFS, HFS+
	{0x8001, "CD001"}, {0x8001, "BEA01"}, {0x10040, "_BHRfS_M"}, // ISO 9660, UDF, Btrfs
}

// isDiskImage takes a stream's first headBytes. It reads more of the whole only if those are zeros, as they are before the furthest marks.
func isDiskImage(head []byte, whole io.Reader) bool {
	if len(head) == headBytes && bytes.Count(head, []byte{0}) == len(head) {
		head, _ = io.ReadAll(io.LimitReader(whole, diskHeadBytes))
	}
	for _, mark := range diskMarks {
		if len(head) > mark.at && bytes.HasPrefix(head[mark.at:], []byte(mark.bytes)) {
			return true
		}
	}
	return hasPartitionTable(head) || hasExtSuperblock(head)
}

// hasPartitionTable looks for a master boot record with a partition that begins in the disk's first 2 GiB.
func hasPartitionTable(head []byte) (found bool) {
	const tableAt, markAt, entryBytes, earlySectors = 446, 510, 16, 1 << 22
	if len(head) < markAt+2 || string(head[markAt:markAt+2]) != "\x55\xaa" {
		return false
	}
	for entry := range slices.Chunk(head[tableAt:markAt], entryBytes) {
		status, kind, first, sectors := entry[0], entry[4], binary.LittleEndian.Uint32(entry[8:]), binary.LittleEndian.Uint32(entry[12:])
		if status&^0x80 != 0 {
			return false
		}
		found = found || kind != 0 && first < earlySectors && sectors != 0
	}
	return found
}

// hasExtSuperblock looks for ext2, ext3 or ext4.
func hasExtSuperblock(head []byte) bool {
	const superblockAt = 1024
	if len(head) < 2*superblockAt {
		return false
	}
	field := func(at int) uint32 { return binary.LittleEndian.Uint32(head[superblockAt+at:]) }
	magic, inodes, logBlockSize, revision := uint16(field(56)), field(0), field(24), field(76)
	return magic == 0xef53 && inodes != 0 && logBlockSize <= 6 && revision <= 1
}
