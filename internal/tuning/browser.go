package tuning

import "time"

// A dial that needs a WebRTC connection is given this much longer before the next candidate is tried, and twice this much before it is given up.
const (
	// ProgramSetup is for a browser that dials a program: two round trips, or four for a data channel.
	ProgramSetup = 400 * time.Millisecond
	// BrowserSetup is for a dial to a browser: about eight round trips, of which five go to the introducer.
	BrowserSetup = time.Second
)

// BrowserCatchUp is JoinerCatchUp for a browser. A dial to it takes longer than this, so no child can inherit its backlog.
// It may therefore start at the chunk before the newest even when room is short, which shows its picture about 0.4 s sooner.
const BrowserCatchUp = 600 * time.Millisecond

// A browser first measures its upload while its page is still starting, which can stall it. It measures again after BrowserRemeasure.
const BrowserRemeasure = 2 * time.Second

// Each of a browser's peers needs a connection of its own, so it takes fewer than a program.
const (
	// BrowserSlots keeps a relay in a tab to about one core.
	BrowserSlots = 8
	// BrowserChildren bounds its children in both pictures. One of the small picture takes about a quarter of the packets.
	BrowserChildren = 20
	// BrowserClients is MaxClients for a browser.
	BrowserClients = 10
)

// PhoneCopies bounds what a phone gives, in both pictures together, to the upload of so many full copies.
const PhoneCopies = 4

// PhoneChildTimeout is ConnTimeout for a phone's child. Most leaves go without a word, and no joiner can have the slot until seconds later still.
const PhoneChildTimeout = 4 * time.Second

// HandOverLimit is how long a page that may no longer relay goes on feeding a child which has found no other parent.
const HandOverLimit = 2 * MoveTime

// BelowPhonesPerSpare is the number of viewers below phones for which the origin adds one slot to its reserve.
const BelowPhonesPerSpare = 10
