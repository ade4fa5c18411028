package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// The archive's folder belongs to one broadcast. Under another's link its shelves would be handed to keepers that
// nobody asks for them. ownerFile says whose it is: ownerMagic, the broadcast's public key, and a CRC-32 of both.
const (
	ownerFile  = "broadcast"
	ownerMagic = "UMBB\x00\x00\x00\x01" // and the format's version
)

// ErrOtherBroadcast refuses a data folder.
var ErrOtherBroadcast = errors.New("it holds the archive of another broadcast")

// NeverKept reports whether no keeper has used the archive's folder that is now in a data folder. That is also so while the drive for it is not mounted.
func NeverKept(dataDir string) bool {
	_, err := store.List(folderIn(dataDir))
	return errors.Is(err, fs.ErrNotExist)
}

// HoldsNothing is false for a folder that has a shelf, and for one that cannot be read.
func HoldsNothing(dataDir string) bool {
	shelves, err := store.List(folderIn(dataDir))
	return len(shelves) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))
}

func ownerRecord(broadcast []byte) []byte {
	record := append([]byte(ownerMagic), broadcast...)
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

// readOwner returns nil and no error for a file that is damaged.
func readOwner(fsys disk.FS) (ed25519.PublicKey, error) {
	raw, err := disk.ReadFile(fsys, ownerFile, 1<<20)
	if err != nil {
		return nil, err
	}
	if end := len(ownerMagic) + ed25519.PublicKeySize; len(raw) > end && bytes.Equal(raw, ownerRecord(raw[len(ownerMagic):end])) {
		return raw[len(ownerMagic):end], nil
	}
	return nil, disk.CheckVersion(raw, ownerMagic)
}

// checkOwner goes by signatures if ownerFile is damaged or cannot be read, or the folder is from before there was one.
func checkOwner(fsys disk.FS, broadcast ed25519.PublicKey, isOrigin bool) error {
	owner, err := readOwner(fsys)
	unmarked := errors.Is(err, fs.ErrNotExist)
	switch {
	case owner != nil && owner.Equal(broadcast):
		return nil
	case owner != nil:
		return ErrOtherBroadcast
	case errors.Is(err, disk.ErrVersion):
		return err
	}
	own, other, err := catalogue.LogsByOwner(fsys, identity.Key(broadcast))
	if len(own) > 0 {
		return nil
	}
	switch good, signed := membership.SignedFor(fsys, identity.Key(broadcast)); {
	case good && isOrigin: // an earlier release let it begin a broadcast beside another's logs, which it ignores
		return nil
	case err == nil && (len(other) > 0 || unmarked && signed && !good):
		return ErrOtherBroadcast
	}
	return err
}

// markOwner is for a folder that checkOwner has accepted. If the disk refuses, its signatures still say whose it is.
func markOwner(node *membership.Node) {
	if owner, err := readOwner(node.FS); owner == nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		if err := disk.WriteFile(node.FS, ownerFile, ownerRecord(node.Link.Key)); err != nil {
			node.Log.Debug("cannot mark the folder as this broadcast's", "err", err)
		}
	}
}

func folderIn(dataDir string) disk.Dir { return disk.Dir(filepath.Join(dataDir, Folder)) }

// BelongsElsewhere reports whether a data folder has another broadcast's archive. It changes nothing.
// If the disk cannot say, the archive does not open until it can.
func BelongsElsewhere(dataDir string, broadcast ed25519.PublicKey, isOrigin bool) bool {
	return checkOwner(folderIn(dataDir), broadcast, isOrigin) == ErrOtherBroadcast
}

// BelongsTo reports whether a data folder's archive is shown to be a broadcast's. An empty one is nobody's.
func BelongsTo(dataDir string, broadcast ed25519.PublicKey) bool {
	if owner, _ := readOwner(folderIn(dataDir)); owner != nil {
		return owner.Equal(broadcast)
	}
	signed, _ := membership.SignedFor(folderIn(dataDir), identity.Key(broadcast))
	return signed
}

// HasShelves reports whether a data folder may hold any.
func HasShelves(dataDir string) bool {
	ids, err := store.List(folderIn(dataDir))
	return len(ids) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// Strays names, from the data folder, the shelves and then the logs of other broadcasts. Up to the third
// release, one folder could gather those of several.
func Strays(dataDir string, broadcast ed25519.PublicKey) (files []string, _ error) {
	folder := folderIn(dataDir)
	if owner, _ := readOwner(folder); owner != nil {
		return nil, nil
	}
	own, other, err := catalogue.LogsByOwner(folder, identity.Key(broadcast))
	if len(other) == 0 {
		return nil, nil // the archive reports an error when it opens
	}
	ours, ourErr := own.Shelves(folder)
	theirs, theirErr := other.Shelves(folder)
	held, _ := store.List(folder)
	for _, id := range slices.DeleteFunc(held, func(id store.ID) bool { return ours[id] || !theirs[id] }) {
		files = append(files, Folder+"/"+id.Path())
	}
	for _, name := range other.Names() {
		files = append(files, Folder+"/"+name)
	}
	return files, errors.Join(err, ourErr, theirErr)
}

// Begin makes the empty archive of a new broadcast. It must come before the broadcast's key is saved,
// since a key without an archive is taken for what is left of a lost disk.
func Begin(dataDir string) error {
	folder, err := disk.Make(string(folderIn(dataDir)))
	if err != nil {
		return err
	}
	return registrar.Begin(folder)
}

// BeginFor is Begin that also says whose the archive is. If the start then fails, another key that is copied into the folder is refused.
// It would otherwise take the empty archive for its own, and believe that it has missed nothing.
func BeginFor(dataDir string, broadcast ed25519.PublicKey) error {
	if err := Begin(dataDir); err != nil {
		return err
	}
	return disk.WriteFile(folderIn(dataDir), ownerFile, ownerRecord(broadcast))
}

// LostDiskFile is there, in a data folder, while the origin has yet to learn what earlier runs archived.
const LostDiskFile = Folder + "/" + registrar.LostDiskFile

// Begun reports whether an archive was ever opened or begun in a data folder.
func Begun(dataDir string) bool { return catalogue.Exists(folderIn(dataDir)) }
