package station

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"umbra/internal/base/secret"
)

var (
	errOwn          = errors.New("it is umbra's own, and may hold a key")
	errInDataFolder = errors.New("it lies in an origin's data folder, of which nothing is published: move it out first")
)

// ownFiles are the files and folders that a job itself uses.
type ownFiles []fs.FileInfo

func (j *AddJob) ownFiles() (own ownFiles) {
	for _, path := range slices.Concat(j.Private, []string{j.Receipt, j.Receipt + placedSuffix, j.Receipt + hashesSuffix}) {
		if info, err := os.Stat(path); err == nil {
			own = append(own, info)
		}
	}
	return own
}

// has reports whether a file or folder is the job's own, or is any origin's data folder.
func (own ownFiles) has(path string, info fs.FileInfo) bool {
	return slices.ContainsFunc(own, func(private fs.FileInfo) bool { return os.SameFile(private, info) }) || info.IsDir() && secret.IsOriginFolder(path)
}

// hasFolderAbove is has for each of the folders above a path.
func (own ownFiles) hasFolderAbove(path string) bool {
	for above := filepath.Dir(path); above != path; path, above = above, filepath.Dir(above) {
		if info, err := os.Stat(above); err == nil && own.has(above, info) {
			return true
		}
	}
	return false
}

// checkStart is secret.CheckStart, unless the file has been searched before.
func (s *adder) checkStart(f file) error {
	s.mu.Lock()
	outcome, searched := s.searched[f]
	s.mu.Unlock()
	if searched && (outcome == nil || outcome == secret.ErrUnfinished || outcome == secret.ErrUnopened) {
		return outcome
	}
	return secret.CheckStart(f.path)
}

// checkContent fails for a file that holds a secret, or cannot be read to tell.
func (s *adder) checkContent(ctx context.Context, f file) error {
	err := s.checkStart(f)
	if err == secret.ErrUnfinished {
		err = secret.CheckFile(ctx, f.path)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || err == secret.ErrUnopened {
		s.searched[f] = err
	} else if isSecret(err) {
		s.withSecret[f] = true
	}
	switch {
	case err != secret.ErrUnopened:
		return err
	case s.IncludeUnsearched:
		return nil
	}
	return fmt.Errorf("%w. If it holds no key, token or log of umbra's, give --include-unsearched", err)
}

func isSecret(err error) bool { return errors.As(err, new(secret.Found)) }
