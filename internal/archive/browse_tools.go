package archive

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
	"umbra/internal/net/invite"
)

// A peer cannot see what a mirror holds, and rclone and wget change a mirror to match whatever they are given. So this
// file refuses them each answer that could be wrong for some mirror: a list at an address that names no broadcast,
// and a part of a file whose name has had other bytes.

func isWget(r *http.Request) bool { return strings.HasPrefix(strings.ToLower(r.UserAgent()), "wget") }

func isRclone(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

// maySync reports whether a client may delete or replace its files to match the answer. rclone does that by pages of links too.
func maySync(r *http.Request) bool {
	return r.Method == methodPropfind || isRclone(r) && strings.HasSuffix(r.URL.Path, "/")
}

// listsForMirror reports whether a request is a mirroring tool's for a list.
func listsForMirror(r *http.Request) bool {
	return maySync(r) || isWget(r) && strings.HasSuffix(r.URL.Path, "/")
}

// ownFolder is the address of the files that no other broadcast answers at.
func ownFolder(archive httpSource) string { return "/archive/of/" + broadcastID(archive) + "/" }

func broadcastID(archive httpSource) string {
	return invite.Link{Key: archive.Remote.Endpoint.Broadcast[:]}.ID()
}

// checkBroadcast fails if an address names another broadcast, or if a mirror asks for a list at one that names none.
func checkBroadcast(r *http.Request, archive httpSource) error {
	switch id := r.PathValue("broadcast"); {
	case id == "" && listsForMirror(r):
		return failure{http.StatusConflict, fmt.Errorf("this address names no broadcast, so the next one could overwrite your mirror: use %s", ownFolder(archive))}
	case id != "" && !strings.EqualFold(id, broadcastID(archive)):
		return failure{http.StatusConflict, fmt.Errorf("this peer has another broadcast, whose files are in %s", ownFolder(archive))}
	}
	return nil
}

func (s *browser) top(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	err := checkBroadcast(r, archive)
	if err == nil {
		s.writeFolder(w, r, slices.Values([]child{{name: "files/"}}))
	}
	return err
}

// toOwnFolder leads a person to the address to give a mirror. The mirror itself must not follow it.
func (s *browser) toOwnFolder(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	err := checkBroadcast(r, archive)
	if err == nil {
		http.Redirect(w, r, ownFolder(archive), http.StatusFound)
	}
	return err
}

var errMayBeOtherVersion = failure{http.StatusConflict, errors.New(
	"this name has had other bytes, so your other parts may be of another version: fetch the file from its start, and give rclone --multi-thread-streams 0")}

// checkOneVersion fails if a mirroring tool asks for a part of a corrected file. Neither tool says which version its other parts are of.
func checkOneVersion(r *http.Request, item catalogue.Item) error {
	ranges := r.Header.Get("Range")
	inPart := r.Method == http.MethodGet && ranges != "" && ranges != "bytes=0-" && r.Header.Get("If-Range") == ""
	if inPart && item.ReplacedAt != 0 && (isWget(r) || isRclone(r)) {
		return errMayBeOtherVersion
	}
	return nil
}
