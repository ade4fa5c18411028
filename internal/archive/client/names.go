package client

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"umbra/internal/archive/catalogue"
)

// maxPartBytes is the longest name of one file or folder that common disks take.
const maxPartBytes = 255

// A copy of an edition has these two files beside the telescopes' folders.
const (
	EditionFile = "edition.jsonl"
	SumsFile    = "SHA256SUMS"
)

// systems are those whose rules for names differ.
var systems = []string{"linux", "darwin", "windows"}

// systemOf returns the system whose rules a folder's drive follows. A card or a
// network drive can be stricter than the computer that it is mounted on.
func systemOf(root *os.Root) string {
	probe := ".umbra-" + rand.Text()
	if runtime.GOOS == "windows" || root.WriteFile(probe, nil, 0o600) != nil {
		return runtime.GOOS
	}
	defer root.Remove(probe)
	if root.WriteFile(probe+":", nil, 0o600) != nil {
		return "windows"
	}
	root.Remove(probe + ":")
	if _, err := root.Lstat(strings.ToLower(probe)); err == nil {
		return "darwin"
	}
	return runtime.GOOS
}

// namesOn is Names with this computer's separator.
func namesOn(system string, items []catalogue.Item) []string {
	names := Names(system, items)
	for i, name := range names {
		names[i] = filepath.FromSlash(name)
	}
	return names
}

// Names gives each of the ordered items a path of its own below a folder on a system.
// Where the system would take several paths for the same one, a folder gets it,
// or else the newest item. The others get their hash added, and so does a version
// whose name may belong to a newer one that is not among the items.
func Names(system string, items []catalogue.Item) []string {
	key := func(name string) string { return name }
	if system == "windows" || system == "darwin" {
		key = catalogue.FoldName
	}
	names, order, taken := make([]string, len(items)), make([]int, len(items)), make(map[string]bool, len(items))
	for i, it := range items {
		names[i], order[i] = plainName(system, it), i
		for dir := path.Dir(key(names[i])); dir != "." && !taken[dir]; dir = path.Dir(dir) {
			taken[dir] = true
		}
	}
	take := func(name string) bool {
		free := !taken[key(name)]
		taken[key(name)] = true
		return free
	}
	slices.SortStableFunc(order, func(a, b int) int { return catalogue.NewestFirst(items[a], items[b]) })
	outranked := func(i int) bool {
		withRival := i > 0 && items[i-1].Path() == items[i].Path() && items[i-1].Standing == catalogue.Unordered ||
			i+1 < len(items) && items[i+1].Path() == items[i].Path() && items[i+1].Standing == catalogue.Unordered
		return items[i].Standing == catalogue.Older || items[i].Standing == catalogue.Unordered && !withRival
	}
	// Plain names are given out first, since one of them may look like a marked name.
	for _, i := range slices.DeleteFunc(order, func(i int) bool { return !outranked(i) && take(names[i]) }) {
		plain := names[i]
		names[i] = markedName(plain, items[i])
		for n := 2; !take(names[i]); n++ {
			names[i] = withSuffix(plain, numberedMarkOf(items[i].Hash, n))
		}
	}
	return names
}

func markOf(it catalogue.Item) string { return fmt.Sprintf(".~%x~", it.Hash[:4]) }

func numberedMarkOf(hash [sha256.Size]byte, n int) string {
	return fmt.Sprintf(".~%x-%d~", hash[:4], n)
}

var (
	mark = regexp.MustCompile(`\.~[0-9a-f]{8}~$`)
	// numberedMark is given only where another item has the marked name, and to a telescope that is named as an edition's own file is.
	numberedMark = regexp.MustCompile(`\.~[0-9a-f]{8}-[0-9]+~$`)
)

// NameBehind returns the name in the archive from which Names made one part of a path, on a system that
// forbids no character. It reports false if that does not show in the name, which may have been shortened.
func NameBehind(part string) (name string, evident bool) {
	return mark.ReplaceAllString(part, ""), len(part) <= maxPartBytes-utf8.UTFMax && !numberedMark.MatchString(part)
}

// MayClash reports whether a name in a folder could affect, or be affected by, what Names makes of an earlier one
// there, on a system that tells all names apart. Those that could follow it directly in the order of a list.
func MayClash(earlier, later string) bool {
	const alwaysKept = maxPartBytes / 3 // of a name that is shortened
	stem := catalogue.NormalName(earlier)
	return strings.HasPrefix(catalogue.NormalName(later), stem[:min(len(stem), alwaysKept)])
}

// plainName is an item's path in a form that the system accepts, and that leaves an edition's own files their names.
func plainName(system string, it catalogue.Item) string {
	parts := strings.Split(it.Path(), "/")
	for i, part := range parts {
		if i == 0 && (strings.EqualFold(part, EditionFile) || strings.EqualFold(part, SumsFile)) {
			part += numberedMarkOf(sha256.Sum256([]byte(part)), 1)
		}
		if system == "windows" {
			part = forWindows(part)
		}
		if len(part) > maxPartBytes {
			// The extension stays, so that programs still open the file.
			sum, ext := sha256.Sum256([]byte(part)), path.Ext(part)
			if len(ext) > maxPartBytes/2 {
				ext = ""
			}
			part = withSuffix(part, fmt.Sprintf("~%x%s", sum[:4], ext))
		}
		parts[i] = part
	}
	return strings.Join(parts, "/")
}

// markedName is the path of an item whose plain name something else has.
func markedName(plain string, it catalogue.Item) string {
	return withSuffix(plain, markOf(it))
}

// withSuffix shortens a path's last part as far as it must to add the suffix.
func withSuffix(name, suffix string) string {
	dir, base := path.Split(name)
	return dir + strings.ToValidUTF8(base[:min(len(base), maxPartBytes-len(suffix))], "") + suffix
}

// Windows refuses these characters, drops a last dot or space, and keeps these names for devices.
var notOnWindows = regexp.MustCompile(`(?i)[\x00-\x1f\\:*?"<>|]|[. ]$|^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

// forWindows writes the first byte of each such thing as %XX.
func forWindows(part string) string {
	return notOnWindows.ReplaceAllStringFunc(part, func(bad string) string { return fmt.Sprintf("%%%02X%s", bad[0], bad[1:]) })
}

// wgetPartBytes is the longest name of one file or folder that wget leaves whole.
const wgetPartBytes = 236

// percentEscape is what wget decodes in a file's name, however the address spells it.
var percentEscape = regexp.MustCompile(`%([0-9A-Fa-f]{2})`)

// ForWget marks each part of a path that wget would change, and so might confuse with another. wget leaves the result alone.
func ForWget(name string) string {
	parts := strings.Split(name, "/")
	for i, part := range parts {
		parts[i] = partForWget(part, i == len(parts)-1)
	}
	return strings.Join(parts, "/")
}

func partForWget(part string, isFile bool) string {
	if len(part) <= wgetPartBytes && !(isFile && percentEscape.MatchString(part)) {
		return part
	}
	mark := numberedMarkOf(sha256.Sum256([]byte(part)), 0)
	part = percentEscape.ReplaceAllString(part, "_$1")
	return strings.ToValidUTF8(part[:min(len(part), wgetPartBytes-len(mark))], "") + mark
}
