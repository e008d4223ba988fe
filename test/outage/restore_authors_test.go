package outage

import (
	"fmt"
	"net/http"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestAProgramThatChangesItsNameDecidesAfterARestore(t *testing.T) {
	r := start(t, plan{})
	id := r.call(report.Report{Reporter: "ana", Text: "We are trapped at 30 Ash Street"})
	r.wantText("/v1/calls/"+id, "30 Ash Street")
	r.backUp()()
	r.call(report.Report{Reporter: "ana", Text: "My mother is still upstairs"})
	r.wantText("/v1/calls/"+id, "upstairs")
	tries := 0
	notes := func(row calls.Row, more string) bool {
		tries++
		status, _ := r.request(http.MethodPost, "/v1/calls/"+id, fmt.Sprintf(`{"state": "acknowledged", "by": "job %d", "seen": %d%s}`, tries, row.Version, more))
		if status != http.StatusOK && status != http.StatusConflict {
			t.Fatalf("the hub says %d", status)
		}
		return status == http.StatusOK
	}
	read := func() calls.Row { return get[calls.Row](r, "/v1/calls/"+id) }
	row := read()
	if notes(row, `, "seen_of": 0`) || notes(row, "") || notes(row, "") {
		t.Fatal("a version that may be of the lost history is taken, and nobody has read the row again")
	}
	if !notes(read(), "") {
		t.Fatal("it is refused although its program has read the row again")
	}
	if row = read(); !notes(row, fmt.Sprintf(`, "seen_of": %d`, row.VersionOf)) {
		t.Fatal("it is refused although it names its history")
	}
}
