package site

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"umbra/internal/app/web"
)

// Files are the contents of files, by their paths with forward slashes.
type Files map[string][]byte

// Read returns all the files below dir.
func Read(from fs.FS, dir string) (Files, error) {
	files := Files{}
	err := fs.WalkDir(from, dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[strings.TrimPrefix(name, dir+"/")], err = fs.ReadFile(from, name)
		}
		return err
	})
	return files, err
}

// add puts more files into a folder.
func (f Files) add(folder string, more Files) {
	for name, data := range more {
		f[path.Join(folder, name)] = data
	}
}

// hash names the files by their paths and contents, with 80 bits.
func (f Files) hash() string {
	sum := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(f)) {
		fmt.Fprintf(sum, "%q %x\n", name, sha256.Sum256(f[name]))
	}
	return fmt.Sprintf("%.10x", sum.Sum(nil))
}

// CompressedSize is the size of all the files together, each one gzipped.
func (f Files) CompressedSize() (size int) {
	for _, data := range f {
		size += min(len(data), len(gzipped(data)))
	}
	return size
}

// Write stores the files below dir. The home page comes last, so that a site which is being served never names a missing file.
func (f Files) Write(dir string) error {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(f)), func(name string) bool { return name == Home })
	if f[Home] != nil {
		names = append(names, Home)
	}
	for _, name := range names {
		file := filepath.Join(dir, filepath.FromSlash(name))
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(file+".part", f[name], 0o644); err != nil {
			return err
		}
		if err := os.Rename(file+".part", file); err != nil {
			return err
		}
	}
	return nil
}

// WithScript returns a site whose page runs one more script before its own, so that it misses none of their events.
func (f Files) WithScript(script string) Files {
	f = maps.Clone(f)
	name := fmt.Sprintf("added-%d.js", len(f))
	f[name] = []byte(script)
	f[Home] = bytes.Replace(f[Home], []byte("<title>"), []byte(`<script type="module" src="`+name+`"></script><title>`), 1)
	return f
}

// ServeHTTP serves the files as a static host would.
func (f Files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/")
	if name == "" {
		name = Home
	}
	data, found := f[name]
	if !found {
		http.NotFound(w, r)
		return
	}
	if kind, known := web.AssetTypes[path.Ext(name)]; known {
		w.Header().Set("Content-Type", kind)
	}
	if path.Dir(name) != "." { // the folder is named after its contents
		w.Header().Set("Cache-Control", "max-age=31536000, immutable")
	}
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
}
