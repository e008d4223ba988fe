package torture

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"

	"crest/internal/lab/history"
)

func TestACloneThatNeverAnswersHoldsUpNoRun(t *testing.T) {
	faults, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	refuse := func(context.Context, string, string) (net.Conn, error) {
		giveUp()
		return nil, errors.New("it did not start")
	}
	r := &run{client: &http.Client{Transport: &http.Transport{DialContext: refuse}}, record: &history.Record{Scenes: scenes()}}
	d := &desk{url: "http://clone.invalid"}
	go r.deliver(t.Context(), d, &history.Report{ID: "r"}, plainly)
	<-faults.Done()
	d.close(faults)
	if len(r.record.Reports) != 1 || !r.record.Reports[0].Attempts[0].Open() {
		t.Error("the report is not recorded as unanswered")
	}
}
