package secret

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func checkText(t *testing.T, content string) error {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return CheckFile(t.Context(), path)
}

func holdsSecret(t *testing.T, content string) bool {
	err := checkText(t, content)
	if err != nil && !errors.As(err, new(Found)) {
		t.Fatal(err)
	}
	return err != nil
}

const made = "0123456789abcdef0123456789abcdef"

func TestASecretIsFoundWhereverUmbraOrItsManualPutsIt(t *testing.T) {
	for _, form := range []string{
		"RTMP (secret)   rtmp://127.0.0.1:1935/live/@", "east, SRT (secret)  srt://[::1]:9000?passphrase=@&linger=1",
		"ffmpeg -f flv rtmp://eclipse.example.org/live/@|[f=flv]", "'srt://host:9000?latency=2000000&passphrase=@'",
		"umbra send LINK --key @", "umbra send LINK \\\r\n  --key='@'", `export UMBRA_STREAM_KEY="@"`, `$env:UMBRA_STREAM_KEY = "@"`,
		`curl -H "Authorization: Bearer @"`, `curl -H "authorization: bearer @"`,
	} {
		for _, secret := range []string{made, "Chosen-by-hand"} {
			if text := strings.ReplaceAll(form, "@", secret); !holdsSecret(t, text) {
				t.Errorf("missed %q", text)
			}
		}
	}
	for _, form := range []string{
		"pass = @", "pass   =\t@", `pass = "@"`, "Pass=@", "umbra relay LINK --pass @", `{"pass":"@"}`, "TOKEN=@",
		`["send","--key","@"]`, "- --pass\n- @", "--key ^\r\n @", "<string>--pass</string>\n<string>@</string>",
		"EAST_KEY=@", `$key = "@"`, "\tKEY=@", "{'key': '@'}", "Stream key:\r\n@", "Token:\n  @",
		`{"settings":{"key":"@","server":"rtmp://host/live"}}`,
	} {
		for _, secret := range []string{made, strings.ToUpper(made)} {
			if text := strings.ReplaceAll(form, "@", secret); !holdsSecret(t, text) {
				t.Errorf("missed %q", text)
			}
		}
	}
	if !holdsSecret(t, "A first line\n"+strings.Join(strings.Split("--pass "+made, ""), "\x00")) {
		t.Error("missed UTF-16 that was appended to plain text")
	}
	if !holdsSecret(t, `ARGS="--key totality-2026-east"`) {
		t.Error("missed a chosen key that is not on the command's own line")
	}
	for _, text := range []string{
		"umbra send LINK --key KEY --stdin", `umbra send LINK --key "$UMBRA_STREAM_KEY"`, "rtmp://127.0.0.1:1935/live/KEY", `"Authorization: Bearer $TOKEN"`,
		"fitsheader --key INSTRUMENT", "./stack.py --key exposure_time", "rtmp://HOST/live/STREAM_KEY", "umbra send LINK --key YOUR_KEY_HERE",
		made + "  first-pass\n" + made + "  second",
		"pass =\nname = frankfurt-1", made + "  corona.fits", "bandpass = 656.3", "the bearer understands", `{"seed": 42, "token": "none"}`, `{"key":"` + made + made + `"}`,
	} {
		if holdsSecret(t, text) {
			t.Errorf("took %q for a secret", text)
		}
	}
}

func TestASecretIsFoundLateInALogAndInACompressedOne(t *testing.T) {
	const line = "RTMP (secret)   rtmp://127.0.0.1:1935/live/" + made + "\n"
	packers := map[string]func(string) string{
		"plain": func(text string) string { return text },
		"gzip": func(text string) string {
			var out bytes.Buffer
			w := gzip.NewWriter(&out)
			io.WriteString(w, text)
			w.Close()
			return out.String()
		},
		"zip": func(text string) string {
			var out bytes.Buffer
			w := zip.NewWriter(&out)
			w.Create("empty")
			member, _ := w.Create("send.log")
			io.WriteString(member, text)
			w.Close()
			return out.String()
		},
	}
	for name, pack := range packers {
		for _, before := range []int{0, 16<<10 - 40, 300_000} {
			log := strings.Repeat("\n", before)
			if !holdsSecret(t, pack(log+line)) || holdsSecret(t, pack(log)) {
				t.Errorf("%s: wrong about a key after %d bytes", name, before)
			}
		}
		if packed := pack(strings.Repeat("a line\n", 100)); errors.As(checkText(t, packed[:len(packed)/2]), new(Found)) {
			t.Errorf("%s: a file that was cut short was taken for a secret", name)
		}
	}
}
