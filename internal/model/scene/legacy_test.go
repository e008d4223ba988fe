package scene

import (
	"testing"
	"time"

	"crest/internal/model/call"
)

// An old decision names the version that its row had, so an upgrade must add no message to any row.
func TestAnEarlierReleasesAddressShowsInNoFurtherRow(t *testing.T) {
	var messages []*Message
	for i, c := range []call.Call{
		{Text: "We are trapped", Bare: true}, {Text: "My father is not breathing"},
		{Says: call.FollowUp, Text: "5 Oak Street", Bare: true, Where: call.Where{Place: "5 Oak Street", House: "#5 oak"}},
	} {
		c.Reporter, c.Key, c.Seq, c.Received = "ana", uint64(i+1), uint64(i+1), time.Unix(int64(1e9+i), 0)
		messages = append(messages, &Message{Producer: "p1", Call: c, Legacy: true})
	}
	if first := Sort(call.SenderKey("ana"), messages)[0]; len(first.Items) != 1 {
		t.Errorf("the first row has %+v", first.Items)
	}
}
