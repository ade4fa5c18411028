package sender

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"

	"umbra/internal/base/disk"
)

// folderIDFile has eight random bytes. They tell the origin which earlier runs this one answers for.
// A path would not do, since another card may be mounted there.
const folderIDFile = "umbra-sender.id"

// loadFolderID makes the file if it is missing. It returns zero if the folder has no id that will last.
func loadFolderID(folder disk.FS) uint64 {
	id, err := disk.ReadFile(folder, folderIDFile, 8)
	if errors.Is(err, fs.ErrNotExist) {
		id = binary.BigEndian.AppendUint64(nil, rand.Uint64())
		err = disk.WriteFile(folder, folderIDFile, id)
	}
	if err != nil || len(id) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(id)
}
