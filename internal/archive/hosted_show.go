package archive

// This file writes the show as plain files, for a web host. Each is what a keeper would answer a page, so the page checks them in the same way.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

const (
	// HostedSuffix ends each file's name. Some caches keep only the types of file that they know.
	HostedSuffix = ".bin"
	// askedForHost is how many keepers are asked for lists and for the small picture, at most.
	askedForHost = 24
	hostedAtOnce = 8
	// mostBlocks bounds what a keeper can make this program ask for. It is a month of show.
	mostBlocks = 4500
)

// HostedShow says what WriteShow has written. Its names lack HostedSuffix.
type HostedShow struct {
	Lists    []string
	Headings string
	// Seconds counts the show's chunks, Lacking those that no keeper gave, and Small those that the small picture has too.
	Seconds, Lacking, Small int
	Bytes                   int64
	// Doubt is the reason, if any, to think that the show has more.
	Doubt error
}

// hosting is one run of WriteShow.
type hosting struct {
	*Client
	HostedShow
	origin  identity.Key
	dir     string
	keepers []*placement.Keeper
	entries map[string][]byte // signed, by the chunks' names
}

// WriteShow puts the show into a folder, and removes from it the seconds that have left the show. A name always stands for
// the same video, so it fetches only what the folder lacks intact.
func (c *Client) WriteShow(ctx context.Context, origin identity.Key, dir string) (HostedShow, error) {
	h := &hosting{Client: c, origin: origin, dir: dir, entries: map[string][]byte{}}
	present, _, err := c.Fetcher.Index.Locate(ctx, nil, askedForHost)
	if err != nil {
		return HostedShow{}, err
	}
	h.keepers = byUpload(present)
	if err := h.writeLists(ctx); err != nil { // first, so that the seconds include all that these name
		return HostedShow{}, err
	}
	found, err := client.Select(ctx, c.Fetcher.Index, catalogue.Filter{Telescope: catalogue.Stream}, func(signed catalogue.Signed, e *catalogue.Entry) {
		h.entries[e.Files[0].Name] = slices.Clone(signed)
	})
	if errors.Is(err, client.ErrMayBeShort) {
		h.Doubt = err
	} else if err != nil {
		return HostedShow{}, err
	}
	if h.Seconds = len(found.Items); h.Seconds == 0 {
		return HostedShow{}, errors.New("nothing of the show has been archived yet")
	}
	small := withSmall(found)
	err = errors.Join(h.removeOthers(small), h.writeFull(ctx, found.Items))
	if err == nil {
		err = h.writeSmall(ctx, slices.DeleteFunc(found.Items, func(it catalogue.Item) bool { return !small[it.Name] }))
	}
	return h.HostedShow, errors.Join(err, ctx.Err())
}

func (h *hosting) path(name string) string { return filepath.Join(h.dir, name+HostedSuffix) }

func (h *hosting) write(name string, data []byte) error {
	if err := os.MkdirAll(h.dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(h.path(name)+".part", data, 0o644); err != nil {
		return err
	}
	h.Bytes += int64(len(data))
	return os.Rename(h.path(name)+".part", h.path(name))
}

// listsOf returns a keeper's whole list and those of its blocks, by the ends of their files' names, or nil if it fails to give one.
func (h *hosting) listsOf(ctx context.Context, k *placement.Keeper, survey *archived.Survey) map[string][]byte {
	whole, err := rpc.AskAsPage.Call(ctx, h.Endpoint, rpc.To(k), "list")
	if err != nil || survey.Add(k.Key.String(), whole) != nil {
		return nil
	}
	lists := map[string][]byte{"": allAvailable(whole)}
	for blocks := []block{{}}; len(blocks) > 0; blocks = blocks[1:] {
		answer, err := rpc.AskAsPage.Call(ctx, h.Endpoint, rpc.To(k), fmt.Sprint("list ", blocks[0].Number))
		o, list, malformed := splitOutline(answer)
		if err != nil || malformed != nil || len(o.Blocks) > mostBlocks || archived.NewSurvey(h.origin).Add("", list) != nil {
			return nil
		}
		if lists[fmt.Sprint("-", blocks[0].Number)] = o.before(allAvailable(list)); len(lists) == 2 && blocks[0].Number == 0 && len(blocks) == 1 {
			blocks = append(blocks, slices.DeleteFunc(o.Blocks, func(b block) bool { return b.Number <= 0 })...)
		}
	}
	return lists
}

// allAvailable makes a checked list the web host's own. The host has a second whether or not a keeper does, and a page finds out what it lacks.
func allAvailable(list []byte) []byte {
	var l archived.List
	ruling, err := codec.DecodeFirst(list, &l)
	if err != nil {
		return list
	}
	for _, s := range l.Stretches {
		s.MarkAvailable()
	}
	return append(codec.Encode(l), ruling...)
}

// writeLists writes as many keepers' lists as a page would compare, and the headings of the one that knows the latest decision.
func (h *hosting) writeLists(ctx context.Context) error {
	survey, headings, latest := archived.NewSurvey(h.origin), []byte(nil), uint64(0)
	for _, k := range h.keepers {
		lists := h.listsOf(ctx, k, survey)
		if lists == nil {
			continue
		}
		name := fmt.Sprintf("list%d-%.10x", len(h.Lists), sha256.Sum256(codec.Encode(lists)))
		for suffix, list := range lists {
			if err := h.write(name+suffix, list); err != nil {
				return err
			}
		}
		if signed, err := rpc.AskAsPage.Call(ctx, h.Endpoint, rpc.To(k), "headings"); err == nil {
			found, err := archived.OpenHeadings(h.origin, signed)
			if err == nil && headings == nil {
				headings = signed
			}
			for _, heading := range found {
				if err == nil && heading.Seq > latest {
					headings, latest = signed, heading.Seq
				}
			}
		}
		h.Lists = append(h.Lists, name)
		if _, h.Doubt = survey.Coverage(); h.Doubt == nil && len(h.Lists) >= archived.PeersCompared {
			break
		}
	}
	if headings == nil {
		return errors.Join(errors.New("no keeper gives its list of the show"), ctx.Err())
	}
	h.Headings = fmt.Sprintf("headings-%.10x", sha256.Sum256(headings))
	return h.write(h.Headings, headings)
}

// removeOthers takes the show as withSmall names it. It fails if the folder has a second that the keepers know nothing of,
// since they are then behind, and the folder may be the last copy.
func (h *hosting) removeOthers(show map[string]bool) error {
	files, err := os.ReadDir(h.dir)
	unknown := 0
	for _, file := range files {
		name, ours := strings.CutSuffix(file.Name(), HostedSuffix)
		ofChunk, picture := archived.PictureOf(name)
		hasSmall, listed := show[ofChunk]
		switch {
		case !ours || !replays.IsName(name) || listed && (picture == chunk.Full || hasSmall):
		case h.entries[ofChunk] != nil || h.intactBytes(name) == 0:
			err = errors.Join(err, os.Remove(h.path(name)))
		case picture == chunk.Full:
			unknown++
		}
	}
	if unknown > 0 {
		err = errors.Join(err, fmt.Errorf("the keepers that answer lack %d of the seconds in %s. Try again when more of them run, or use another folder", unknown, h.dir))
	}
	return err
}

// intactBytes returns the size of a second's file, or zero if that cannot be read or fails the check.
func (h *hosting) intactBytes(name string) int64 {
	data, _ := os.ReadFile(h.path(name))
	if _, _, err := archived.Open(h.origin, name, data); err != nil {
		return 0
	}
	return int64(len(data))
}

// lacking returns the chunks that the folder does not have intact in one picture.
func (h *hosting) lacking(show []catalogue.Item, suffix string) []catalogue.Item {
	return slices.DeleteFunc(slices.Clone(show), func(it catalogue.Item) bool {
		size := h.intactBytes(it.Name + suffix)
		h.Bytes += size
		return size > 0
	})
}

func (h *hosting) writeFull(ctx context.Context, show []catalogue.Item) error {
	show = h.lacking(show, "")
	locations, _ := h.Fetcher.Locations(ctx, show) // each fetch looks its own up otherwise
	return client.InOrder(ctx, show, hostedAtOnce, func(ctx context.Context, it catalogue.Item) []byte {
		answer := bytes.NewBuffer(archived.Head(h.entries[it.Name]))
		if h.Fetcher.Copy(ctx, answer, it, locations) != nil {
			return nil
		}
		return answer.Bytes()
	}, func(it catalogue.Item, answer []byte) error {
		if answer == nil {
			h.Lacking++
			return nil
		}
		return h.write(it.Name, answer)
	})
}

func (h *hosting) writeSmall(ctx context.Context, show []catalogue.Item) (err error) {
	lacking := h.lacking(show, archived.SmallSuffix)
	for _, k := range h.keepers {
		lacking = askForSmall(ctx, h.Endpoint, h.origin, rpc.To(k), everyone.patience, lacking, func(name string, packed []byte) bool {
			err = h.write(name+archived.SmallSuffix, append(archived.Head(h.entries[name]), packed...))
			return err == nil
		})
	}
	h.Small = len(show) - len(lacking)
	return err
}
