package registrar

import (
	"slices"

	"umbra/internal/archive/catalogue"
)

// withdrawnWithRivals returns the places of an entry's files that are withdrawn, and whose names have other versions.
// Signing such a file again would make it the newest, which would show once its withdrawal is undone.
func (r *Registrar) withdrawnWithRivals(e *catalogue.Entry) (places []int, err error) {
	withdrawn := r.Catalogue.Withdrawn(e)
	if len(withdrawn) == 0 {
		return nil, nil
	}
	byName := map[string]int{}
	for _, place := range withdrawn {
		byName[e.Files[place].Name] = place
	}
	files, err := catalogue.Filter{Telescope: e.Telescope}.Matcher()
	if err != nil {
		return nil, err
	}
	err = r.Catalogue.Search(nil, files, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			if place, found := byName[it.Name]; found && it.Hash != e.Files[place].Hash {
				places = append(places, place)
				delete(byName, it.Name)
			}
		}
		return len(byName) > 0
	})
	slices.Sort(places)
	return places, err
}
