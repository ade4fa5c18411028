package client

import (
	"crypto/sha256"
	"hash/maphash"
	"strings"

	"umbra/internal/archive/catalogue"
)

// Cases finds the files and folders whose names differ only in case, which a mirror's drive may take for one. The zero value is empty.
type Cases struct {
	spelling map[uint64]uint64 // by the folded path. Hashes keep a large folder small.
	several  map[string]bool
}

var casesSeed = maphash.MakeSeed()

// Add takes a path, and the folders above it.
func (c *Cases) Add(path string) {
	if c.spelling == nil {
		c.spelling, c.several = map[uint64]uint64{}, map[string]bool{}
	}
	eachPart(path, func(folder, part string) string {
		key := folder + catalogue.FoldName(part)
		folded, spelt := maphash.String(casesSeed, key), maphash.String(casesSeed, catalogue.NormalName(part))
		if earlier, found := c.spelling[folded]; found && earlier != spelt {
			c.several[key] = true
		}
		c.spelling[folded] = spelt
		return part
	})
}

// Mark marks each part of a path that has another case beside it, and any that could be taken for such a part with its mark.
func (c *Cases) Mark(path string) string {
	return eachPart(path, func(folder, part string) string {
		for name, looksMarked := part, true; looksMarked; name, looksMarked = BehindCaseMark(name) {
			if c.several[folder+catalogue.FoldName(name)] {
				return besideOtherCase(part)
			}
		}
		return part
	})
}

// KeepCasesApart marks all the paths of a mirror.
func KeepCasesApart(paths []string) []string {
	var c Cases
	for _, path := range paths {
		c.Add(path)
	}
	for i, path := range paths {
		paths[i] = c.Mark(path)
	}
	return paths
}

// eachPart replaces the parts of a path.
func eachPart(path string, replace func(folder, part string) string) string {
	parts, folder := strings.Split(path, "/"), ""
	for i, part := range parts {
		parts[i], folder = replace(folder, part), folder+catalogue.NormalName(part)+"/"
	}
	return strings.Join(parts, "/")
}

func besideOtherCase(part string) string {
	return withSuffix(part, numberedMarkOf(sha256.Sum256([]byte(catalogue.NormalName(part))), 0))
}

// BehindCaseMark returns the name from which Mark would make a file's name, if that shows in it.
func BehindCaseMark(part string) (string, bool) {
	name := numberedMark.ReplaceAllString(part, "")
	return name, name != part && besideOtherCase(name) == part
}
