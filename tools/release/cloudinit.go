package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// cloudInit returns the user data that makes a new server a relay. It takes the Debian packages by their architecture.
// The settings and the URL stand in YAML's literal blocks, and reach no shell as code, so any text on one line stays text.
func cloudInit(version, url string, packages map[string]file) []byte {
	var choices []string
	for _, arch := range slices.Sorted(maps.Keys(packages)) {
		choices = append(choices, fmt.Sprintf("%s) package=%s sum=%x ;;", arch, packages[arch].name, sha256.Sum256(packages[arch].data)))
	}
	inBlock := strings.NewReplacer("\n\n", "\n\n      ", "\n", "\n      ").Replace
	return []byte(strings.NewReplacer(
		"@VERSION@", version,
		"@SETTINGS@", inBlock(strings.TrimSpace(string(serverFile("relay.conf")))),
		"@URL@", cmp.Or(url, "PUT-ITS-ADDRESS-HERE"),
		"@PACKAGES@", inBlock(strings.Join(choices, "\n")),
	).Replace(string(serverFile("cloud-init.yaml"))))
}
