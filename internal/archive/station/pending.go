package station

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// unarchived returns the files that need adding, and reports the others as archived, once. A watch
// leaves the files that it has not read within budget to a later call, so that new ones need not wait
// for a whole disk to be read. No pass runs at the same time.
func (s *adder) unarchived(ctx context.Context, files []file, budget time.Duration) (left []file) {
	earlier := s.read
	s.read = make(map[file]version, len(earlier))
	byName := map[string][]file{}
	var names []string
	for _, f := range files {
		if slices.Contains(byName[f.name], f) || s.gaveUp(f) { // it was given twice, or has failed
			continue
		}
		if v, ok := earlier[f]; ok {
			s.read[f] = v
		}
		if byName[f.name] = append(byName[f.name], f); len(byName[f.name]) == 1 {
			names = append(names, f.name)
		}
	}
	var unconfirmed []catalogue.Item
	began, unread := s.env.Now(), 0
	names = slices.DeleteFunc(names, func(name string) bool {
		if s.Watch && s.env.Since(began) > budget && slices.ContainsFunc(byName[name], s.needsReading) {
			unread += len(byName[name])
			return true
		}
		byName[name] = slices.DeleteFunc(byName[name], func(f file) bool {
			// A file that cannot be read counts as new, so that the attempt to add it reports why.
			if s.needsReading(f) {
				if v, err := readVersion(ctx, f, s.buf); err == nil {
					s.read[f] = v
				}
			}
			items := s.inReceipt(f)
			if s.withdrawn[s.read[f]] || slices.ContainsFunc(items, s.records.Withdrawn) {
				s.trouble(f.source(), "skipped", client.ErrWithdrawn)
				return true
			}
			if !s.reported[s.read[f]] && !s.reportedBeforeBreak(s.read[f]) {
				unconfirmed = append(unconfirmed, items...)
			}
			return false
		})
		return false
	})
	sound, copies := s.forgetLost(ctx, unconfirmed)
	s.renew(ctx, sound, copies)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread = unread
	for _, name := range names {
		left = append(left, s.unarchivedOfName(byName[name])...)
	}
	return left
}

// splitName says which of the files that share one name, most often one, are left to add. They need
// nothing if the receipt has them all, and one is the newest version. The caller holds mu.
func (s *adder) splitName(files []file) (listed, left []file) {
	hasNewest := false
	for _, f := range files {
		if len(s.inReceipt(f)) == 0 {
			left = append(left, f)
		} else {
			listed, hasNewest = append(listed, f), hasNewest || s.isSurelyNewest(s.read[f])
		}
	}
	if hasNewest || len(left) > 0 || len(listed) == 0 {
		return listed, left
	}
	// Another version may have been added since, so one of the files goes to the origin: the last that would undo nothing, or else the last.
	pick := len(listed) - 1
	for i, f := range listed {
		if !s.isReplaced(s.read[f]) {
			pick = i
		}
	}
	left = []file{listed[pick]}
	return slices.Delete(listed, pick, pick+1), left
}

// unarchivedOfName is unarchived for the files that share one name. The caller holds mu.
func (s *adder) unarchivedOfName(files []file) []file {
	listed, left := s.splitName(files)
	for _, f := range listed {
		delete(s.troubles, f.source())
		if v := s.read[f]; s.reportedBeforeBreak(v) {
			s.reported[v] = true // its copies were not counted, so it is not called archived again
		} else if !s.reported[v] {
			s.report(f)
		}
	}
	return left
}

// gaveUp reports whether a file has failed, and is not due for another try.
func (s *adder) gaveUp(f file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, failed := s.failed[f]
	return failed && !(s.Watch && s.env.Since(at) > retryFailed && !s.replaced[f])
}
