package main

import (
	"cmp"
	"runtime/debug"
)

// version is set by the release build.
var version string

// programVersion is the release's version, or else the commit that the program was built from.
func programVersion() string {
	var commit, changed string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				commit = s.Value[:min(len(s.Value), 12)]
			case s.Key == "vcs.modified" && s.Value == "true":
				changed = "-dirty"
			}
		}
	}
	// Go records no commit under 'go run', or outside a git checkout.
	return cmp.Or(version, commit+changed, "development")
}
