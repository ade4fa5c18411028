//go:build !unix && !windows

package disk

// BlockBytes is the unit in which a folder's drive gives room to files.
func (Dir) BlockBytes() int64 { return usualBlockBytes }
