package site

// The browser node: package tab, compiled to WebAssembly. journal/webassembly-build.md explains this design.

import (
	"bytes"
	"compress/gzip"
	"context"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"

	"filippo.io/edwards25519"
)

const (
	// moduleFile is the packed WebAssembly, with only the functions that watching needs.
	moduleFile = "node.bin"
	// restFile has the other functions, most of which are the replay's.
	restFile = "rest.bin"
	// glueFile is Go's JavaScript for running the module. It must come from the Go that compiled that.
	glueFile = "wasm_exec.js"
)

//go:embed built
var built embed.FS

// Node returns the files of the browser node that source makes: those that the program carries if they
// were made from exactly that source, as in a release, or else ones compiled now.
func Node(ctx context.Context, source fs.FS) (Files, error) {
	if files, err := Read(built, path.Join("built", NodeName(source))); err == nil {
		return files, nil
	}
	files, err := Compile(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("this umbra was built from source, so it needs Go to compile its page's WebAssembly. "+
			"Install Go, or use a release, or run 'go run ./tools/wasm' before you build: %w", err)
	}
	return files, nil
}

// NodeName is the hash of the source.
func NodeName(source fs.FS) string { return sourceFiles(source).hash() }

func sourceFiles(source fs.FS) Files {
	files, _ := Read(source, ".") // it is in memory
	return files
}

// Without inlining, the download is a tenth smaller. The inner loops that every byte of the stream passes through keep it.
var inlined = []string{
	"math/bits", "internal/byteorder", "crypto/internal/constanttime", "crypto/internal/fips140deps/...",
	"crypto/internal/fips140/aes/...", "crypto/internal/fips140/edwards25519/field", "crypto/internal/fips140/sha256",
	"crypto/internal/fips140/subtle", "crypto/internal/fips140/alias",
}

// Compile makes the files of the browser node with Go.
func Compile(ctx context.Context, source fs.FS) (Files, error) {
	dir, err := os.MkdirTemp("", "umbra-wasm-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := sourceFiles(source).Write(dir); err != nil {
		return nil, err
	}
	args := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-gcflags=all=-l"}
	for _, pattern := range inlined {
		args = append(args, "-gcflags="+pattern+"=")
	}
	_, err = runGo(ctx, dir, append(args, "-o", "node.wasm", "./internal/app/tab")...)
	if err != nil {
		return nil, err
	}
	module, err := os.ReadFile(filepath.Join(dir, "node.wasm"))
	if err != nil {
		return nil, err
	}
	files, err := packModule(module)
	if err != nil {
		return nil, err
	}
	root, err := runGo(ctx, dir, "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	files[glueFile], err = os.ReadFile(filepath.Join(root, "lib", "wasm", glueFile))
	return files, err
}

// runGo runs the Go that built this program, with the modules that it downloaded then. So it works under
// sudo and offline. A build with -trimpath remembers neither place, and uses the user's own.
func runGo(ctx context.Context, dir string, args ...string) (string, error) {
	//lint:ignore SA1019 the Go that built this program is the one that is wanted
	program := filepath.Join(runtime.GOROOT(), "bin", "go")
	if _, err := exec.LookPath(program); err != nil || !filepath.IsAbs(program) {
		program = "go"
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=", "GOWORK=off")
	inLibrary := reflect.ValueOf(edwards25519.NewScalar).Pointer()
	library, _ := runtime.FuncForPC(inLibrary).FileLine(inLibrary)
	if modules, _, _ := strings.Cut(library, "/filippo.io/"); filepath.IsAbs(modules) {
		if _, err := os.Stat(library); err == nil {
			cmd.Env = append(cmd.Env, "GOMODCACHE="+modules)
		}
	}
	if _, err := os.UserCacheDir(); err != nil && os.Getenv("GOCACHE") == "" {
		cmd.Env = append(cmd.Env, "GOCACHE="+filepath.Join(dir, "cache"))
	}
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

func gzipped(data []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid, and memory takes every write
	w.Write(data)
	w.Close()
	return packed.Bytes()
}
