package main

import (
	"bytes"
	"crypto/md5"
	"embed"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

//go:embed server
var serverFiles embed.FS

func serverFile(name string) []byte {
	data, err := serverFiles.ReadFile("server/" + name)
	if err != nil {
		panic(err) // the names are all in the program
	}
	return data
}

const (
	manualFolder    = "usr/share/doc/umbra/"
	firewallProfile = "etc/ufw/applications.d/umbra-relay"
)

const control = `Package: umbra
Version: %s
Architecture: %s
Maintainer: The umbra authors <umbra@example.invalid>
Installed-Size: %d
Depends: init-system-helpers
Section: net
Priority: optional
Description: live broadcast that its viewers relay and archive
 The service umbra-relay carries viewers of the broadcast that
 /etc/umbra/relay.conf names. It does not run until that file exists.
`

var preRelease = regexp.MustCompile(`-(alpha|beta|rc)`)

// debianVersion begins with a digit, and sorts a release candidate before its release. A bare commit comes before every release.
func debianVersion(version string) string {
	if !regexp.MustCompile(`^(v\d|\d+\.)`).MatchString(version) {
		version = "0~" + version
	}
	return strings.NewReplacer("-", "+", "_", "+").Replace(preRelease.ReplaceAllString(strings.TrimPrefix(version, "v"), "~$1"))
}

// debianPackage holds the files of a release archive, and the service that makes a server a relay.
func debianPackage(shipped []file, version, arch string, made time.Time) ([]byte, error) {
	installed := []file{
		{"usr/lib/systemd/system/umbra-relay.service", 0o644, serverFile("umbra-relay.service")},
		{"usr/lib/modules-load.d/umbra.conf", 0o644, serverFile("modules.conf")},
		{"usr/lib/sysctl.d/30-umbra-relay.conf", 0o644, serverFile("sysctl.conf")},
		{firewallProfile, 0o644, serverFile("ufw.ini")},
		{"usr/share/umbra/relay.conf", 0o644, serverFile("relay.conf")},
	}
	for _, f := range shipped {
		if f.name == "umbra" {
			installed = append(installed, file{"usr/bin/umbra", f.mode, f.data})
			continue
		}
		installed = append(installed, file{manualFolder + f.name, f.mode, f.data})
		if f.name == "LICENSE" {
			installed = append(installed, file{manualFolder + "copyright", f.mode, f.data})
		}
	}
	var sums []byte
	var kibibytes int
	for _, f := range installed {
		sums = fmt.Appendf(sums, "%x  %s\n", md5.Sum(f.data), f.name)
		kibibytes += (len(f.data) + 1023) / 1024
	}
	described := []file{
		{"control", 0o644, fmt.Appendf(nil, control, debianVersion(version), arch, kibibytes)},
		{"md5sums", 0o644, sums},
		{"conffiles", 0o644, []byte("/" + firewallProfile + "\n")},
	}
	for _, script := range []string{"postinst", "prerm", "postrm"} {
		described = append(described, file{script, 0o755, serverFile(script)})
	}
	var description, data bytes.Buffer
	err := errors.Join(packTarGz(&description, ".", described, made), packTarGz(&data, ".", withFolders(installed), made))
	return packAr([]file{{"debian-binary", 0o644, []byte("2.0\n")}, {"control.tar.gz", 0o644, description.Bytes()}, {"data.tar.gz", 0o644, data.Bytes()}}, made), err
}

// withFolders puts each folder before its contents, since dpkg makes none by itself.
func withFolders(files []file) []file {
	all := slices.Clone(files)
	for _, f := range files {
		for folder := path.Dir(f.name); folder != "."; folder = path.Dir(folder) {
			all = append(all, file{folder + "/", 0o755, nil})
		}
	}
	slices.SortFunc(all, func(a, b file) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(all, func(a, b file) bool { return a.name == b.name })
}
