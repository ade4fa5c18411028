// Package machine tells computers apart, so that several copies on one computer
// are not taken for copies on several.
package machine

import (
	"crypto/rand"
	"os"
	"regexp"
	"strings"
	"sync"
)

// ID is the same for all processes on one computer, and differs between
// computers whatever they are called. Hash it before anybody else sees it.
var ID = sync.OnceValue(func() string { return orRandom(systemID()) })

// Given returns the name that a test has set, so that one computer can act as several. It is otherwise empty.
func Given() string { return os.Getenv("UMBRA_MACHINE_ID") }

// orRandom keeps the computers that have no id from all counting as one. Two
// processes on such a computer are still tied together by their address.
func orRandom(id string, err error) string {
	if id = strings.TrimSpace(id); err != nil || id == "" {
		return rand.Text()
	}
	return id
}

// platformUUID finds a Mac's hardware id in the output of ioreg.
func platformUUID(listing []byte) string {
	if match := regexp.MustCompile(`"IOPlatformUUID" = "([^"]+)"`).FindSubmatch(listing); match != nil {
		return string(match[1])
	}
	return ""
}
