package client

import (
	"errors"
	"os"
	"runtime"
	"syscall"
)

// syncFile is a variable so that a test can see what would outlast a power cut.
var syncFile = (*os.File).Sync

// syncFolder makes the names in a folder durable, on drives that can do so.
func syncFolder(root *os.Root, name string) error {
	if runtime.GOOS == "windows" {
		return nil // it has no such call; NTFS journals names
	}
	f, err := root.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := syncFile(f); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// WriteWhole writes a file directly below root through a temporary one, so that not even a power cut leaves a part of it under its name.
func WriteWhole(root *os.Root, name, temporary string, content []byte) error {
	f, err := root.Create(temporary)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err := errors.Join(err, syncFile(f), f.Close()); err != nil {
		return err
	}
	if err := root.Rename(temporary, name); err != nil {
		return err
	}
	return syncFolder(root, ".")
}
