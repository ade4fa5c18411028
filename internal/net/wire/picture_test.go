package wire

import (
	"reflect"
	"testing"

	"umbra/internal/stream/chunk"
)

func TestEveryMessageKeepsItsPictureAtNoCost(t *testing.T) {
	for _, k := range kinds {
		sent := newFiller(1, false).packet(k)
		full := sent.Append(nil)
		sent.Picture, sent.Remote = chunk.Small, sent.Remote+LanesPerPicture
		small := sent.Append(nil)
		var got Packet
		err := got.Decode(small)
		if err != nil || got.Picture != chunk.Small || !reflect.DeepEqual(got.Msg, sent.Msg) || len(small) != len(full) {
			t.Errorf("%T came back in the %s picture: %v", sent.Msg, got.Picture, err)
		}
		if a, b := full[0], small[0]; Classify(a) != Classify(b) || IsSealed(a) != IsSealed(b) || IsAsk(a) != IsAsk(b) || IsWelcome(a) != IsWelcome(b) {
			t.Errorf("carriers take the small picture's %T for something else", sent.Msg)
		}
	}
}
