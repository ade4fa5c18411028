package viewer

import (
	"context"
	"errors"

	"umbra/internal/app/peer"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/pictures"
)

// whySmall is what the terminal says for each reason.
var whySmall = map[pictures.Reason]string{
	pictures.ForRoom:      "it is waiting for a place in the full picture",
	pictures.SlowLine:     "this connection is too slow for the full picture",
	pictures.SlowComputer: "this computer is too busy for the full picture",
	pictures.SlowStream:   "the full picture comes too slowly",
	pictures.LostPlace:    "the full picture stopped coming",
	pictures.SavingData:   "you chose to save data",
}

// logChangesOfPicture tells the terminal whenever the picture changes, or the reason for it.
func (v *viewer) logChangesOfPicture() {
	var last pictures.Reason
	v.EachSecond(func(_ context.Context, s peer.Status) {
		switch {
		case s.Showing.Why == last:
		case s.Showing.Picture == chunk.Small:
			v.Log.Info("playing the small picture", "why", whySmall[s.Showing.Why])
		default:
			v.Log.Info("playing the full picture")
		}
		last = s.Showing.Why
	})
}

func (v *viewer) setSaveData(body struct{ On *bool }) error {
	if body.On == nil {
		return errors.New(`send {"on":true} or {"on":false}`)
	}
	return v.change(savingData(*body.On), func() { v.Peer.SaveData(*body.On) })
}
