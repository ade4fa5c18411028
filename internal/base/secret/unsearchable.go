package secret

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// This file recognises the formats of packed files that a search cannot open. Such a file may hold a secret.

const sevenZip, rar, cabinet = "7z\xbc\xaf\x27\x1c", "Rar!\x1a\x07", "MSCF\x00\x00\x00\x00"

// unsearchableStarts are the first bytes of those formats.
var unsearchableStarts = []string{
	sevenZip, rar, cabinet,
	"\x04\x22\x4d\x18", "\x02\x21\x4c\x18", "LZIP\x01", "\x89LZO\x00", "LRZI\x00", "BZ3v1", "7kSt\xa0\x31", // lz4, its old form, lzip, lzop, lrzip, bzip3, zpaq
	"\x1f\x9d\x90", "\x1f\x9d\x8c", "\xff\x06\x00\x00sNaPpY", "\xff\x06\x00\x00S2sTwO", // compress with 16 and 12 bits, Snappy, S2
	"!<arch>\n", "\xed\xab\xee\xdb", "xar!\x00", // ar and Debian's packages, RPM, macOS packages
	"pbze", "pbzx", "pbz4", "pbzz", "bvx2", "bvxn", "SIT!", "StuffIt (c)", // Apple Archive, LZFSE, StuffIt
	"hsqs", "MSWIM\x00", "QFI\xfb", "KDMV", "vhdxfile", "conectix", // images of disks
	"PACK\x00\x00\x00", "# v2 git bundle\n", "# v3 git bundle\n",
}

// unsearchableNames ends the names of those formats that have no sure first bytes, and of the parts of a split file.
var unsearchableNames = regexp.MustCompile(`\.(br|zz|z|taz|lzma|tlz|arj|ace|lha|lzh|zoo|sitx|cpio|iso|dmg|vhd|z\d\d|(7z|zip|rar|tar|t?gz|xz|bz2|zst)\.(\d{3}|a[a-z]))$`)

var cpioHeader = regexp.MustCompile(`^07070[127][0-9A-Fa-f]{70}`)

// selfExtractingStarts follow the program in a file that unpacks itself, within maxUnpackerBytes.
var selfExtractingStarts = []string{sevenZip, rar, cabinet}

const maxUnpackerBytes = 2 << 20

func hasUnsearchableName(name string) bool {
	return unsearchableNames.MatchString(strings.ToLower(name))
}

func hasUnsearchableStart(start []byte) bool {
	isLZMA := len(start) > 13 && string(start[:3]) == "\x5d\x00\x00" && string(start[5:13]) == strings.Repeat("\xff", 8)
	return isLZMA || cpioHeader.Match(start[:min(len(start), 128)]) || slices.ContainsFunc(unsearchableStarts, func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) })
}

func isProgram(start []byte) bool {
	return bytes.HasPrefix(start, []byte("MZ")) || bytes.HasPrefix(start, []byte("\x7fELF"))
}

func extractsItself(program []byte) bool {
	return slices.ContainsFunc(selfExtractingStarts, func(magic string) bool { return bytes.Contains(program, []byte(magic)) })
}
