package secret

import (
	"archive/tar"
	"archive/zip"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"umbra/lab/knownbug"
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

func TestASecretIsFoundInZstdWithAWindowOfTwoGibibytes(t *testing.T) {
	var out strings.Builder
	w, _ := zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1))
	io.WriteString(w, strings.Repeat("a line\n", 4*headBytes)+strings.Repeat(keyLine, 10))
	w.Close()
	packed := []byte(out.String())
	if !holdsSecret(t, string(packed)) {
		t.Fatal("it is missed with the usual window too")
	}
	const windowAt, twoGibibytes = 5, (31 - 10) << 3
	packed[windowAt] = twoGibibytes
	var seen error
	if !holdsSecret(t, string(packed)) {
		seen = errors.New("the file passes for a damaged one")
	}
	knownbug.Open(t, "`add` publishes a secret in a file that was packed with rare options.", seen)
}
