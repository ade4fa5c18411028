package browser

import (
	_ "embed"
	"encoding/json"
	"fmt"
)

//go:embed phone.js
var phoneScript string

// Phone says what a browser that poses as a phone tells the page, and what its user does.
type Phone struct {
	// Connection is a type such as "wifi" or "cellular". With none, the browser is like an iPhone's:
	// it tells of neither its connection nor its battery, and cannot send RTP.
	Connection string `json:"connection"`
	// Answer is given when the page asks: "yes", "no", or nothing.
	Answer string `json:"answer"`
}

// Script returns one for site.Files.WithScript. It adds the function changePhone, which phone.js describes.
func (p Phone) Script() string {
	settings, _ := json.Marshal(p) // it cannot fail on strings
	return fmt.Sprintf("%s\nposeAsPhone(%s);", phoneScript, settings)
}
