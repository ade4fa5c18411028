package sim

import (
	"umbra/internal/tree/consent"
	"umbra/lab/director"
	"umbra/lab/scenario"
)

// page stands for a phone's page: it follows package consent, and its user answers the question at once.
type page struct {
	consent.Page
	device consent.Device
	agrees bool
	relays bool // it may, or has been allowed to before
}

// phoneDevices has what a phone's browser says on each kind of line.
var phoneDevices = map[scenario.WiFi]consent.Device{
	scenario.MobileData: {Phone: true, Connection: consent.Mobile},
	scenario.WiFiTold:   {Phone: true, Connection: consent.WiFi, Battery: consent.BatteryFine},
	scenario.WiFiUntold: {Phone: true},
}

func newPage(spec director.Process) *page {
	return &page{device: phoneDevices[spec.WiFi], agrees: spec.Agrees}
}

// followConsent tells a phone's viewer whether it may relay.
func (p *process) followConsent() {
	page, now := p.page, p.now()
	if page == nil {
		return
	}
	verdict := p.viewer.FollowConsent(now, &page.Page, consent.Facts{Device: page.device})
	page.relays = page.relays || verdict.Relays()
	if verdict.Asks {
		page.Answer(page.agrees)
	}
}

// cheapPhoneCopies is what a slowed page's processor carries, as measured with tools/pagebench.
const cheapPhoneCopies = 2

// alterPage slows a page down, or moves a phone to mobile data. A browser that told nothing before tells nothing of that.
func (p *process) alterPage(spec director.Process) {
	if !spec.Kind.InBrowser() {
		return
	}
	copies := -1
	if spec.Slowed {
		copies = cheapPhoneCopies
	}
	p.viewer.LimitCopies(copies)
	if spec.LeftWiFi && p.page != nil {
		p.host.metered, p.page.agrees = true, false // the question is whether it is on Wi-Fi
		if p.page.device.Connection == consent.WiFi {
			p.page.device.Connection = consent.Mobile
		}
		p.followConsent()
	}
}

// Hide tells a phone's page that it is no longer in view. A computer's relays on.
func (s *simulation) Hide(spec director.Process) {
	s.onProcess(spec, func(p *process) {
		if p.page != nil {
			p.page.device.Hidden = true
			p.advance()
		}
	})
}
