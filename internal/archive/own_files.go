package archive

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// The archive's folder may be a drive that holds its owner's files too. This file tells umbra's from those.

const (
	idName        = `[0-9a-f]{64}`
	chunkFileName = `\d+-[0-9a-f]{16}`
)

// fileNames matches whole names, also while the file is being written.
func fileNames(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`^(` + pattern + `)(\.new)?$`)
}

// ownFileName matches the files that umbra writes, or that an earlier release wrote, at the top of the archive's folder.
var ownFileName = fileNames(`broadcast|roster|checkpoints|desk\.json|seal\.lock|adrift|began-empty|not-closed|noted|owed|trusted-keepers|retired|unchecked|grants-held|stations-checked` +
	`|other-(origin|informed|uninformed)|unwritten-[0-9a-f]+-\d+|signing-` + idName)

// ownFolders gives the names of umbra's files in each folder that it makes there.
var ownFolders = map[string]*regexp.Regexp{
	"catalogue":      fileNames(`[0-9a-f]{16}\.log`),
	"editions":       fileNames(idName),
	"followed":       fileNames(chunkFileName),
	"halves":         fileNames(idName + `-` + idName + `-\d+-\d+`),
	"incoming":       fileNames(idName),
	"maybe-on-air":   fileNames(chunkFileName + `(\.owed)?`),
	"replay":         fileNames(chunkFileName + `(\.small)?`),
	"seal":           sealFileName,
	"seal.new":       sealFileName,
	"shelves":        fileNames(idName),
	"spool":          fileNames(chunkFileName + `(\.unsaved)?`),
	"stations":       fileNames(idName + `(\.[0-9a-f]*)?|other\.[0-9a-f]+`),
	"unacknowledged": fileNames(idName),
	"waiting":        fileNames(chunkFileName),
	"warrants":       fileNames(idName),
}

// Contents names, from the data folder, umbra's files in its archive. A folder stands for its files if all are umbra's.
// The archive's folder itself may be a drive, or a link to one, and so must stay. What shows whose the archive is comes last.
func Contents(dataDir string) (files []string) {
	folder := folderIn(dataDir)
	names, _ := folder.ReadDir(".")
	last := []string{"roster", "catalogue", ownerFile}
	slices.SortStableFunc(names, func(a, b string) int { return slices.Index(last, a) - slices.Index(last, b) })
	for _, name := range names {
		path := Folder + "/" + name
		if ownFileName.MatchString(name) {
			files = append(files, path)
		}
		if ownFolders[name] == nil {
			continue
		}
		var own []string
		inside, err := folder.ReadDir(name)
		for _, file := range inside {
			if ownFolders[name].MatchString(file) {
				own = append(own, path+"/"+file)
			}
		}
		if err == nil && len(own) == len(inside) {
			own = []string{path}
		}
		files = append(files, own...)
	}
	return files
}

// Bytes adds up the sizes of a data folder's Contents, as far as they can be read.
func Bytes(dataDir string) (total int64) {
	for _, name := range Contents(dataDir) {
		fs.WalkDir(os.DirFS(dataDir), name, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					total += info.Size()
				}
			}
			return nil
		})
	}
	return total
}

// FileInTheWay returns the path of somebody else's file that a new archive in the data folder would overwrite, or "".
// Once an archive has stored something there, such a file is one of its own that is damaged.
func FileInTheWay(dataDir string) (path string) {
	for _, name := range Contents(dataDir) {
		at, start := filepath.Join(dataDir, name), make([]byte, 3)
		file, err := os.Open(at)
		if err != nil {
			continue
		}
		length, _ := file.ReadAt(start, 0)
		inside, _ := file.Readdirnames(1)
		file.Close()
		switch base := filepath.Base(name); {
		case ownFolders[base] != nil && len(inside) == 0 && base != "catalogue":
		case !ownFileName.MatchString(base) || bytes.HasPrefix([]byte(ownerMagic), start): // all its formats begin alike
			return ""
		case length+len(inside) > 0:
			path = at
		}
	}
	return path
}
