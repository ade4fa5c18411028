package secret

import (
	"archive/tar"
	"archive/zip"
	"compress/gzip"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

const keyLine = "key=" + made + "\n"

// keyLineInBzip2 is in base 64. Go's library cannot write that format.
const keyLineInBzip2 = "QlpoOTFBWSZTWQa+00gAABHJgAAQf+I/CAAgIAAhKgAAHqFMJpoDTE6YeQIkiZQqWLiyaNnDokJvxdyRThQkAa+00gA="

func zipOf(members ...string) string {
	var out strings.Builder
	w := zip.NewWriter(&out)
	for i, content := range members {
		member, _ := w.Create(fmt.Sprint(i))
		io.WriteString(member, content)
	}
	w.Close()
	return out.String()
}

func tarOf(members ...string) string {
	var out strings.Builder
	w := tar.NewWriter(&out)
	for i, content := range members {
		w.WriteHeader(&tar.Header{Name: fmt.Sprint(i), Size: int64(len(content))})
		io.WriteString(w, content)
	}
	w.Close()
	return out.String()
}

func xzOf(content string) string {
	var out strings.Builder
	w, _ := xz.NewWriter(&out)
	io.WriteString(w, content)
	w.Close()
	return out.String()
}

func zstdOf(content string) string {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	return string(w.EncodeAll([]byte(content), nil))
}

func TestASecretIsFoundAnywhereInAPackedFile(t *testing.T) {
	frame := string(make([]byte, quickBytes))
	for name, pack := range map[string]func(string) string{
		"xz": xzOf, "zstd": zstdOf,
		"tar.xz":              func(log string) string { return xzOf(tarOf("", log)) },
		"a ZIP in a ZIP":      func(log string) string { return zipOf(zipOf(log)) },
		"a ZIP in a tar file": func(log string) string { return tarOf(zipOf(log)) },
		"late in a tar file":  func(log string) string { return tarOf(frame, log) },
	} {
		log := strings.Repeat("a line\n", headBytes)
		if !holdsSecret(t, pack(log+keyLine)) || holdsSecret(t, pack(log)) {
			t.Errorf("wrong about %s", name)
		}
	}
	if packed, _ := base64.StdEncoding.DecodeString(keyLineInBzip2); !holdsSecret(t, string(packed)) {
		t.Error("wrong about bzip2")
	}
}

func TestASecretIsFoundAcrossTwoWindowsOfAText(t *testing.T) {
	if !holdsSecret(t, strings.Repeat("\n", windowBytes-len(keyLine)/2)+keyLine) {
		t.Error("it was missed")
	}
}

func TestASearchThatWasCutShortClearsNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "night.tar")
	if err := os.WriteFile(path, []byte(tarOf(string(make([]byte, quickBytes)), keyLine)), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := CheckStart(path); !errors.Is(err, ErrUnfinished) {
		t.Errorf("a search of its start gives %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := CheckFile(ctx, path); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled search gives %v", err)
	}
}

func TestASecretIsFoundBehindAPackersPreamble(t *testing.T) {
	log := strings.Repeat("a line\n", headBytes) + strings.Repeat(keyLine, 10)
	for name, packed := range map[string]string{"zip -s": "PK00" + zipOf(log), "pzstd": "\x50\x2a\x4d\x18\x04\x00\x00\x00size" + zstdOf(log)} {
		if !holdsSecret(t, packed) {
			t.Errorf("it was missed in a file of %s", name)
		}
	}
}

func TestAQuickSearchUnpacksNoBzip2(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frame.fits.bz2")
	packed, _ := base64.StdEncoding.DecodeString(keyLineInBzip2)
	if err := os.WriteFile(path, packed, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := CheckStart(path); !errors.Is(err, ErrUnfinished) {
		t.Errorf("it gives %v", err)
	}
}

// longLog has its key beyond the part of a file that is searched without unpacking it.
var longLog = strings.Repeat("a line\n", 4*headBytes) + strings.Repeat(keyLine, 10)

// zipWithOddMember begins with a member that has this header and content that is not its own.
func zipWithOddMember(header zip.FileHeader, next string) string {
	var out strings.Builder
	w := zip.NewWriter(&out)
	header.Name, header.CompressedSize64, header.UncompressedSize64 = "odd", 4, 100
	member, _ := w.CreateRaw(&header)
	io.WriteString(member, "\xff\xff\xff\xff")
	member, _ = w.Create("next")
	io.WriteString(member, next)
	w.Close()
	return out.String()
}

func TestAFileThatCannotBeUnpackedIsNotCleared(t *testing.T) {
	var streamed strings.Builder
	w, _ := zstd.NewWriter(&streamed, zstd.WithEncoderConcurrency(1))
	io.WriteString(w, longLog)
	w.Close()
	hugeWindow := []byte(streamed.String())
	const windowAt, twoGibibytes = 5, (31 - 10) << 3
	hugeWindow[windowAt] = twoGibibytes

	otherFilter := []byte(xzOf(longLog))
	const blockAt, filterAt, delta = 12, 2, 3
	block := otherFilter[blockAt:][:4*otherFilter[blockAt]+4]
	block[filterAt] = delta
	binary.LittleEndian.PutUint32(block[len(block)-4:], crc32.ChecksumIEEE(block[:len(block)-4]))

	const deflate64, methodBzip2 = 9, 12
	zipped := zipOf(longLog)
	for name, packed := range map[string]string{
		"zstd --long=31":                 string(hugeWindow),
		"xz --delta":                     string(otherFilter),
		"zip -Z bzip2":                   zipWithOddMember(zip.FileHeader{Method: methodBzip2}, ""),
		"a large ZIP file of Windows":    zipWithOddMember(zip.FileHeader{Method: deflate64}, ""),
		"a damaged member":               zipWithOddMember(zip.FileHeader{Method: zip.Deflate}, ""),
		"a ZIP file without its index":   zipped[:len(zipped)-30],
		"a tar file with a bad header":   strings.TrimRight(tarOf(""), "\x00") + strings.Repeat("\x01", headBytes) + tarOf(keyLine),
		"two ZIP files in a row":         zipped + zipOf(""),
		"five layers":                    xzOf(zstdOf(xzOf(zstdOf(zipped)))),
		"a rare packing in a common one": zipOf("", string(hugeWindow)),
	} {
		if err := checkText(t, packed); err != ErrUnopened {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if !holdsSecret(t, zipWithOddMember(zip.FileHeader{Method: deflate64}, longLog)) {
		t.Error("a member that cannot be unpacked hides the next one's secret")
	}
}

func TestAFormatThatCannotBeSearchedIsNotCleared(t *testing.T) {
	const packed = "\x00\x04 packed bytes"
	for name, content := range map[string]string{
		"7z": "7z\xbc\xaf\x27\x1c" + packed, "RAR": "Rar!\x1a\x07\x01" + packed, "lz4": "\x04\x22\x4d\x18" + packed,
		"compress": "\x1f\x9d\x90" + packed, "lzma": "\x5d\x00\x00\x80\x00" + strings.Repeat("\xff", 8) + packed,
		"cpio":                  "070701" + strings.Repeat("0000A1F4", 13) + packed,
		"a 7z file that runs":   "MZ" + string(make([]byte, 200_000)) + "7z\xbc\xaf\x27\x1c" + packed,
		"an encrypted ZIP file": zipWithOddMember(zip.FileHeader{Method: zip.Deflate, Flags: 1}, ""),
	} {
		for place, file := range map[string]string{"alone": content, "in a ZIP file": zipOf(content), "in a tar.xz file": xzOf(tarOf(content))} {
			if err := checkText(t, file); err != ErrUnopened {
				t.Errorf("%s, %s, gives %v", name, place, err)
			}
		}
	}
	folder := t.TempDir()
	for name, want := range map[string]error{"keys.tar.br": ErrUnopened, "CARD.ISO": ErrUnopened, "night.7z.002": ErrUnopened, "frame.002": nil, "frame.fits.fz": nil} {
		path := filepath.Join(folder, name)
		if err := os.WriteFile(path, []byte(packed), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckFile(t.Context(), path); err != want {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestASecretIsFoundInTheOldestFormatOfTar(t *testing.T) {
	packed := []byte(tarOf(longLog))
	const sumAt, sumEnd, magicAt, headerBytes = 148, 156, 257, 512
	clear(packed[magicAt:headerBytes])
	copy(packed[sumAt:sumEnd], "        ")
	sum := 0
	for _, b := range packed[:headerBytes] {
		sum += int(b)
	}
	copy(packed[sumAt:], fmt.Sprintf("%06o\x00", sum))
	if !holdsSecret(t, string(packed)) {
		t.Error("it was missed")
	}
}

func TestAFolderWithAFileThatCannotBeUnpackedIsNotCleared(t *testing.T) {
	folder, zipped := t.TempDir(), zipOf(longLog)
	if err := os.WriteFile(filepath.Join(folder, "logs.zip"), []byte(zipped[:len(zipped)-30]), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := CheckFolder(t.Context(), folder); !errors.Is(err, ErrUnopened) {
		t.Errorf("it gives %v", err)
	}
}

func TestASecretIsFoundInJoinedFiles(t *testing.T) {
	for name, joined := range map[string]string{
		"a tar file and a line":    zstdOf(tarOf(strings.Repeat("a frame", headBytes)) + keyLine),
		"two tar files":            zstdOf(tarOf("a frame")) + zstdOf(tarOf(longLog)),
		"a program and a ZIP file": "#!/usr/bin/env python3\n" + zipOf(longLog),
	} {
		if !holdsSecret(t, joined) {
			t.Errorf("it was missed in %s", name)
		}
	}
}

func TestSoundFilesAreNotTakenForDamagedOnes(t *testing.T) {
	var gzipped strings.Builder
	w := gzip.NewWriter(&gzipped)
	io.WriteString(w, tarOf("a frame"))
	w.Close()
	zeros := string(make([]byte, 1001))
	inBzip2, _ := base64.StdEncoding.DecodeString("QlpoOTFBWSZTWTS98ToAAACRAEAAIISgACGDQZoJTHF3JFOFCQNL3xOg")
	for name, content := range map[string]string{
		"padded gzip": gzipped.String() + zeros, "padded zstd": zstdOf("a log") + zeros, "padded xz": xzOf("a log") + zeros,
		"bzip2": string(inBzip2), "padded bzip2": string(inBzip2) + zeros,
		"gzip that is cut short": gzipped.String()[:gzipped.Len()/2], "a list of nebulae": "PK001+02.1\n",
	} {
		if err := checkText(t, content); err != nil {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

// These formats give nothing of a block that is incomplete, though other programs can recover some of it.
func TestAFileThatIsCutShortWithinABlockIsNeverCleared(t *testing.T) {
	inBzip2, _ := base64.StdEncoding.DecodeString(keyLineInBzip2)
	for name, packed := range map[string]string{"xz": xzOf(keyLine + longLog), "zstd": zstdOf(keyLine + longLog), "bzip2": string(inBzip2)} {
		for cut := 16; cut < len(packed); cut++ {
			for _, zeros := range []int{0, 1000} {
				if err := checkText(t, packed[:cut]+string(make([]byte, zeros))); !errors.Is(err, ErrUnopened) && !errors.As(err, new(Found)) {
					t.Errorf("%s: %d of %d bytes, and %d zeros, give %v", name, cut, len(packed), zeros, err)
					break
				}
			}
		}
	}
}
