package director

import (
	"testing"

	"umbra/internal/app/httpapi"
	"umbra/internal/tree/decision"
)

func TestAControlIsStaleOnlyIfItChangesWhatItsConsoleHasNotSeen(t *testing.T) {
	var v versions
	d := draft{now: someTime}
	d.put(titleKey, "Partial")
	d.put(startsKey, timedValue(5, ""))
	seen := v.show(d.Set)
	d.put(titleKey, "Totality")
	v.note(httpapi.Call{Console: "other"}, d.Get(titleKey))
	for name, c := range map[string]struct {
		call  httpapi.Call
		key   decision.Key
		value string
		stale bool
	}{
		"a change of what has changed":       {httpapi.Call{Version: seen, Console: "one"}, titleKey, "Luxor", true},
		"the same change":                    {httpapi.Call{Version: seen}, titleKey, "Totality", false},
		"a change of something else":         {httpapi.Call{Version: seen}, startsKey, "", false},
		"a console's second change":          {httpapi.Call{Version: seen, Console: "other"}, titleKey, "Luxor", false},
		"the present version":                {httpapi.Call{Version: versionOf(d.Set)}, titleKey, "Luxor", false},
		"a version that is not remembered":   {httpapi.Call{Version: "gone"}, startsKey, "", true},
		"such a version, and a first marker": {httpapi.Call{Version: "gone"}, markerKey("C2"), timedValue(7, "C2"), false},
		"no version":                         {httpapi.Call{}, titleKey, "Luxor", false},
	} {
		if err := v.check(c.call, d.Set, []decision.Decision{{Key: c.key, Value: c.value}}); (err != nil) != c.stale {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
