package past

import "os"

// scratch is a file of chunks that the system deletes when it is closed, also by a crash.
type scratch struct {
	*os.File
	chunks int
	size   int64
}

func newScratch(folder string) (*scratch, error) {
	file, err := createNameless(folder)
	if err != nil {
		return nil, err
	}
	return &scratch{File: file}, nil
}

// append writes one chunk, and returns where it begins.
func (f *scratch) append(parts [][]byte) (offset int64, err error) {
	end := f.size
	for _, part := range parts {
		if _, err := f.WriteAt(part, end); err != nil {
			return 0, err
		}
		end += int64(len(part))
	}
	offset, f.size, f.chunks = f.size, end, f.chunks+1
	return offset, nil
}
