//go:build unix

package client

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"umbra/internal/archive/catalogue"
)

func TestAFileIsOnTheDiskBeforeItIsNamedAndNamedBeforeItIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, root := newHolders(t, 1, 0), folderWith(t, nil)
		h.add(1, 1000)
		f, _ := h.fetcher(0)
		var bytesBeforeName, name, folderName bool
		syncFile = func(f *os.File) error {
			info, _ := f.Stat()
			top, _ := root.Stat(".")
			_, unnamed := root.Stat(filepath.FromSlash(h.items[0].Path()))
			bytesBeforeName = bytesBeforeName || !info.IsDir() && info.Size() == 1000 && unnamed != nil
			name = name || info.IsDir() && !os.SameFile(info, top) && unnamed == nil
			folderName = folderName || os.SameFile(info, top)
			return nil
		}
		defer func() { syncFile = (*os.File).Sync }()
		reported := false
		download := Download{Fetcher: f, Root: root, Done: func(_ catalogue.Item, _ string, err error) {
			reported = err == nil && bytesBeforeName && name && folderName
		}}
		if download.Run(t.Context(), h.items); !reported {
			t.Errorf("synced were: the bytes %v, the name %v, its folder's name %v", bytesBeforeName, name, folderName)
		}
	})
}
