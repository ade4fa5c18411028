package viewer

import (
	"encoding/json"
	"testing"

	"umbra/internal/base/unit"
)

func TestTheLaterChoiceHolds(t *testing.T) {
	const gb = 1e9
	keep := func(bytes int64) Config { return Config{Keep: &bytes} }
	limit := func(rate unit.Rate) Config { return Config{MaxUpload: &rate} }
	retire := Config{Keep: new(int64(gb)), Retire: true}
	for name, tc := range map[string]struct {
		steps []any // a Config is a start, and a choice is made on the page
		want  choices
	}{
		"a pledge on the page":           {[]any{keep(gb), pledge(5 * gb), keep(gb), keep(gb)}, choices{Keep: 5 * gb}},
		"a retirement on the page":       {[]any{keep(gb), choice(retirement), keep(gb)}, choices{Keep: gb, Retiring: true}},
		"a limit on the page":            {[]any{limit(9e6), uploadLimit(2e6), limit(9e6)}, choices{MaxUpload: 2e6}},
		"a limit lifted on the page":     {[]any{limit(9e6), uploadLimit(0), limit(9e6)}, choices{}},
		"saving data on the page":        {[]any{Config{}, savingData(true), Config{}}, choices{SaveData: true}},
		"--save-data undone on the page": {[]any{Config{SaveData: new(true)}, savingData(false), Config{SaveData: new(true)}}, choices{}},
		"a changed flag":                 {[]any{keep(gb), pledge(5 * gb), keep(2 * gb), keep(2 * gb)}, choices{Keep: 2 * gb}},
		"a flag that is changed back":    {[]any{keep(gb), pledge(5 * gb), keep(2 * gb), keep(gb)}, choices{Keep: gb}},
		"a new flag":                     {[]any{Config{}, uploadLimit(2e6), limit(9e6), limit(9e6)}, choices{MaxUpload: 9e6}},
		"a start without the flag":       {[]any{keep(gb), pledge(5 * gb), Config{}, keep(gb)}, choices{Keep: 5 * gb}},
		"no flag after a flag":           {[]any{keep(gb), Config{}}, choices{Keep: gb}},
		"no flag after a later flag":     {[]any{keep(gb), pledge(5 * gb), keep(2 * gb), Config{}, Config{}}, choices{Keep: 2 * gb}},
		"no flag after a retirement":     {[]any{keep(gb), choice(retirement), Config{}}, choices{Keep: gb, Retiring: true}},
		"a cap with no flag":             {[]any{Config{MonthlyCap: new(int64(gb))}, Config{}}, choices{MonthlyCap: gb}},
		"a cap lifted on the page":       {[]any{Config{MonthlyCap: new(int64(gb))}, monthlyCap(0), Config{MonthlyCap: new(int64(gb))}}, choices{}},
		"another setting's flag":         {[]any{keep(gb), pledge(5 * gb), Config{Keep: new(int64(gb)), MaxUpload: new(unit.Rate(9e6))}}, choices{Keep: 5 * gb, MaxUpload: 9e6}},
		"lending again with a flag":      {[]any{keep(gb), choice(retirement), keep(2 * gb), Config{}}, choices{Keep: 2 * gb}},
		"lending again on the page":      {[]any{keep(gb), choice(retirement), keep(gb), pledge(gb), keep(gb)}, choices{Keep: gb}},
		"--retire after the page":        {[]any{keep(gb), pledge(5 * gb), retire}, choices{Keep: 5 * gb, Retiring: true}},
		"the page after --retire":        {[]any{retire, pledge(5 * gb), keep(gb)}, choices{Keep: 5 * gb}},
		"--retire once more":             {[]any{retire, pledge(5 * gb), retire}, choices{Keep: 5 * gb, Retiring: true}},
		"--retire that was interrupted":  {[]any{keep(gb), retire, keep(gb)}, choices{Keep: gb}},
		"--retire that has been through": {[]any{keep(gb), retire, choice(retirement), keep(gb)}, choices{Keep: gb, Retiring: true}},
	} {
		var saved savedSettings
		var now choices
		for _, step := range tc.steps {
			if cfg, ok := step.(Config); ok {
				text, _ := json.Marshal(saved)
				saved = savedSettings{}
				json.Unmarshal(text, &saved)
				now = saved.start(cfg)
			} else {
				step.(choice)(&now, &saved)
			}
		}
		if now != tc.want {
			t.Errorf("%s: %+v, want %+v", name, now, tc.want)
		}
	}
}

func TestSettingsOfTheFirstFormatHold(t *testing.T) {
	var saved savedSettings
	err := json.Unmarshal([]byte(`{"max_upload_bps":4000000,"keep_bytes":7,"retiring":true}`), &saved)
	if now := saved.start(Config{}); err != nil || now != (choices{MaxUpload: 4e6, Keep: 7, Retiring: true}) {
		t.Error(now, err)
	}
}

func TestLostSettingsNeitherLiftTheLimitNorShedShelves(t *testing.T) {
	cfg := Config{Keep: new(int64(1e9))}
	saved := replaceLostSettings(cfg, 4e9)
	for range 2 {
		if now := saved.start(cfg); now.MaxUpload != lostKeeperUpload || now.Keep-now.Keep/32 < 4e9 || !saved.UploadLost || !saved.KeepLost {
			t.Fatalf("%+v from %+v", now, saved)
		}
	}
	if viewer := replaceLostSettings(Config{}, 0); viewer.choices != (choices{MaxUpload: leastUpload}) || viewer.KeepLost {
		t.Errorf("a viewer that kept nothing got %+v", viewer)
	}
	if now := saved.start(Config{Keep: new(int64(6e9)), MaxUpload: new(unit.Rate(0))}); now != (choices{Keep: 6e9}) || saved.UploadLost || saved.KeepLost {
		t.Errorf("new flags gave %+v from %+v", now, saved)
	}
}
