package main

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"umbra/internal/archive"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
	"umbra/internal/net/invite"
)

// source is an opened SOURCE argument. A receipt or an edition lists only its own items.
type source struct {
	*archive.Client // nil when offline
	link            invite.Link
	list            client.Searcher  // nil until it is dialled, unless the source is a file
	edition         *edition.Edition // the same as list, if that is one
	editionID       *edition.ID      // of a link to an edition
}

// readSource needs no network.
func readSource(text string) (s source, err error) {
	if strings.Contains(strings.ToLower(text), "umbra:") {
		if text, s.editionID, err = edition.CutLink(text); err == nil {
			s.link, err = invite.Parse(text)
		}
		return s, err
	}
	file, err := os.Open(text)
	if err != nil {
		return s, fmt.Errorf("neither a link, which starts with umbra://, nor a receipt or an edition: %w", err)
	}
	defer file.Close()
	if err := s.readFile(bufio.NewReader(file)); err != nil {
		return s, fmt.Errorf("%s: %w", text, err)
	}
	return s, nil
}

func (s *source) readFile(file *bufio.Reader) error {
	if start, _ := file.Peek(32); edition.Begins(start) {
		content, err := io.ReadAll(io.LimitReader(file, edition.MaxBytes))
		if err == nil {
			s.edition, err = edition.Open(content)
		}
		if err == nil {
			s.link, s.list = s.edition.Link, s.edition
		}
		return err
	}
	r, err := station.ReadReceipt(file)
	if err == nil && len(r.Entries) == 0 {
		err = errors.New("the receipt lists nothing")
	}
	if err == nil {
		s.link, s.list = r.Link, r
	}
	return err
}

// readEditionIn takes a link's edition from a copy of its files, if that has it.
func (s *source) readEditionIn(dir string) {
	content, err := os.ReadFile(filepath.Join(dir, edition.FileName))
	if err != nil || s.editionID == nil || sha256.Sum256(content) != *s.editionID {
		return
	}
	if e, err := edition.Open(content); err == nil && e.Link.Key.Equal(s.link.Key) {
		s.edition, s.list = e, e
	}
}

func (f *archiveFlags) open(cmd *cobra.Command, text string) (s source, err error) {
	if s, err = readSource(text); err != nil {
		return s, err
	}
	if s.Client, err = f.dial(cmd, s.link, nil); err != nil {
		return s, err
	}
	if s.editionID != nil {
		if s.edition, err = edition.Fetch(cmd.Context(), s.Fetcher, *s.editionID); err != nil {
			s.Close()
		}
		s.list = s.edition
	} else if s.list == nil {
		s.list = s.Remote
	}
	return s, err
}
