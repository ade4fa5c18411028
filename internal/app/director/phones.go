package director

// Whether phones may relay. Their pages read that in the stream's signed notes.

import (
	"errors"

	"umbra/internal/app/httpapi"
	"umbra/internal/tree/decision"
)

const phonesKey decision.Key = "phones"

// phonesValue returns that decision's value. It is empty while phones may relay, which they may until the operator decides.
func phonesValue(off bool) string {
	if off {
		return "off"
	}
	return ""
}

func (d *Director) setPhones(call httpapi.Call, body struct{ Relay *bool }) error {
	if body.Relay == nil {
		return errors.New(`say whether phones may relay, as in {"relay": false}`)
	}
	return d.decide(call, func(dr *draft) error {
		dr.put(phonesKey, phonesValue(!*body.Relay))
		return nil
	})
}
