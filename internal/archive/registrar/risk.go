package registrar

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/store"
)

// maxRisksNamed bounds the catalogue's reads in a survey, and the size of /status.
const maxRisksNamed = 20

// Risk is a shelf on too few hosts, known by the first of its files.
type Risk struct {
	Telescope string    `json:"telescope"`
	Name      string    `json:"name"`
	Time      time.Time `json:"time"`
	Files     int       `json:"files"` // that have bytes on the shelf
	Hosts     int       `json:"hosts"` // that are present and claim it
}

// nameRisks describes the worst of the shelves, which are listed by their number of hosts.
func (r *Registrar) nameRisks(byHosts [][]store.ShortID) (risks []Risk) {
	for hosts, ids := range byHosts {
		for _, id := range ids[:min(len(ids), maxRisksNamed-len(risks))] {
			if _, entry := r.Catalogue.FindShort(id); entry != nil {
				first := entry.Items()[0].Listing()
				risks = append(risks, Risk{first.Telescope, first.Name, first.Time, len(entry.Files), hosts})
			}
		}
	}
	slices.SortFunc(risks, func(a, b Risk) int {
		return cmp.Or(a.Hosts-b.Hosts, a.Time.Compare(b.Time), strings.Compare(a.Name, b.Name))
	})
	return risks
}
