package transcripts

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"

	"umbra/lab/knownbug"
)

// The joiner is a program here. A relay with so little to spare starts a browser no sooner.
func TestAJoinerStartsAsSoonBelowABusyParent(t *testing.T) {
	t.Parallel()
	afterHalfASecond := func(parentSlots int) string {
		return newNetwork(t, 0).perform(t, &datadriven.TestData{
			Cmd: "origin", CmdArgs: []datadriven.CmdArg{{Key: "slots", Vals: []string{"1"}}},
			Input: fmt.Sprintf(`join a under=origin slots=%d
				join sibling under=a
				run 800ms
				join b under=a wait=500ms
				status b state`, parentSlots),
		})
	}
	const playing = "b: state=live"
	if got := afterHalfASecond(8); got != playing {
		t.Fatalf("below a parent with upload to spare, %s", got)
	}
	var late error
	if got := afterHalfASecond(3); got != playing {
		late = fmt.Errorf("below a busy parent, %s", got)
	}
	knownbug.Open(t, "Below a parent with little upload to spare, a joiner's first picture can come about a second later.", late)
}
