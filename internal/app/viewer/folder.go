package viewer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/wait"
)

// maxFolders bounds the viewers of one broadcast that share a user's default folder.
const maxFolders = 2000

// openFolder takes the given folder, or else the first default one that no other viewer has.
func openFolder(path, broadcast string) (*datadir.Dir, error) {
	if path != "" {
		return datadir.Open(path)
	}
	// Not the cache folder, which the system may empty under a keeper.
	home, err := os.UserConfigDir()
	if err != nil {
		return nil, fmt.Errorf("no default data folder, so give --data: %w", err)
	}
	for i := 1; ; i++ {
		dir, err := datadir.Open(filepath.Join(home, "umbra", broadcast, fmt.Sprint("viewer-", i)))
		if !errors.Is(err, datadir.ErrInUse) || i == maxFolders {
			return dir, err
		}
	}
}

// WaitForFolder returns true once the data folder exists, and false if ctx ends first.
func WaitForFolder(ctx context.Context, path string, log *slog.Logger) bool {
	if !datadir.Exists(path) {
		log.Warn("waiting for the data folder", "data", path,
			"advice", "Mount its drive. To begin anew with an empty folder, run 'umbra keep' on it once by hand.")
	}
	for !datadir.Exists(path) {
		if !wait.For(ctx, time.Second) {
			return false
		}
	}
	return true
}
