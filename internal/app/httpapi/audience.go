package httpapi

import (
	"umbra/internal/app/capacity"
	"umbra/internal/tree"
)

// Audience counts the people of a broadcast. The first four figures are of one second, and nobody is in two of them.
// They lack those whose counts have not arrived.
type Audience struct {
	Watching int `json:"watching"` // playing the full picture
	Small    int `json:"small"`    // playing the small picture
	Behind   int `json:"behind"`   // admitted, but behind or cut off
	Queue    int `json:"queue"`    // waiting to be admitted to either picture
	// NoPicture is the sum of Behind and Queue.
	NoPicture int `json:"no_picture"`
	// SmallByNeed is the part of Small that has a slow line, or saves data.
	SmallByNeed int `json:"small_by_need"`
	// CountAgeS is how long ago that second began.
	CountAgeS float64 `json:"count_age_s"`
	// Unheard is how many more were counted in another recent second. They have just come or left, or their counts were lost.
	Unheard int `json:"unheard"`
	// Changing is by how many each of the first four may be off, because people were changing between them in that second.
	Changing int `json:"changing"`
	// BesideLargest is how many people are left without the child that counts most, and those who have no parent. One liar cannot raise it beyond the truth.
	BesideLargest int `json:"beside_largest_branch"`
	// Unanswered are browsers that are calling faster than the origin can connect them. The figures may lack those too.
	Unanswered int `json:"unanswered"`
	// These are parts of Queue, for whom the spare slots are of no use.
	QueueTooSlow    int `json:"queue_too_slow"`
	QueueOutOfReach int `json:"queue_out_of_reach"`

	// Phones are the phones and tablets among Watching and Small. PhonesRelaying are those that have children, and FedByPhones counts those children.
	Phones         int `json:"phones"`
	PhonesRelaying int `json:"phones_relaying"`
	FedByPhones    int `json:"fed_by_phones"`
	// PhoneBytes is what phones have passed on since this run of the origin began.
	PhoneBytes int64 `json:"phone_bytes"`

	// LostShare is the share of the audience's seconds that were not played in the full picture lately.
	LostShare float64 `json:"lost_share"`
	// DarkShare is the share that were played in neither picture.
	DarkShare float64 `json:"dark_share"`
	// GapShare is LostShare for the full picture's viewers alone.
	GapShare float64 `json:"gap_share"`
	// The lags include those who are cut off from the tree.
	MeanLagS float64 `json:"mean_lag_s"`
	MaxLagS  float64 `json:"max_lag_s"`

	Capacity capacity.Advice `json:"capacity,omitzero"`
}

// audienceOf is the only source of these figures for the console, its warnings and /history.
// It returns nil while the origin does not know them.
func audienceOf(origin tree.Status) *Audience {
	p := origin.Origin.People
	if p == nil {
		return nil
	}
	q, c, phones := origin.Origin.Quality, origin.Origin.Caveats, origin.Origin.Phones
	a := &Audience{
		Watching: int(p.Watching), Behind: int(p.Behind), Queue: int(p.Queued), NoPicture: int(p.Behind + p.Queued),
		Small: int(origin.Origin.Small), SmallByNeed: int(origin.Origin.SmallByNeed), DarkShare: q.Recent.DarkShare(),
		CountAgeS: c.Age.Seconds(), Unheard: int(c.Unheard), Changing: int(c.Changing), BesideLargest: int(c.BesideLargest), Unanswered: c.Unanswered, QueueTooSlow: int(c.TooSlow), QueueOutOfReach: int(c.OutOfReach),
		Phones: int(phones.Watching), PhonesRelaying: int(phones.Relaying), FedByPhones: int(phones.Fed), PhoneBytes: int64(q.Total.On.PhoneBytes),
		LostShare: q.Recent.LostShare(), GapShare: q.Recent.GapShare(), MeanLagS: q.MeanLag.Seconds(), MaxLagS: q.MaxLag.Seconds(),
	}
	everybody, unable := a.Watching+a.Small+a.NoPicture, a.SmallByNeed+a.QueueTooSlow
	if everybody > unable && origin.Rate > 0 {
		// One who is behind may have lost its place, as after a raise of the rate, so it does not prove that there is one.
		a.Capacity = capacity.Live(everybody, unable, a.Watching+origin.Origin.Spare, origin.Rate)
	}
	return a
}
