package deploy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/ops/checkup"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

type decidedCall struct {
	callRow
	Contact  string
	Decision struct {
		State, By, Note string
		At              time.Time
	}
}

// upgradeWithDecisions runs a cluster that a released commit left, as testdata/record.py made it. It has corrections,
// a withdrawal, six rulings, five calls of which three were decided on, and a mirror of p0.
func (r *rig) upgradeWithDecisions(commit, name string, fromBackup bool) {
	r.unpack(commit, name)
	old, facts := &released{rig: r, name: name}, must(os.ReadFile(r.path(name, "facts.json")))
	var was struct {
		Calls []decidedCall
		Sent  []struct {
			At     int
			Seq    uint64
			Report json.RawMessage
		}
	}
	must(0, json.Unmarshal(facts, old))
	must(0, json.Unmarshal(facts, &was))
	r.crest("upgrade", "--dir", name) // It takes the unpacked witnesses for their originals, as `crest up` does.
	r.prepare(name, fromBackup)
	c := must(cluster.Load(r.path(name)))
	stop := r.start(c)
	old.hub = client.New(c.Hubs[0].URL, c.Token)

	if got, want := rows(r.await(old.hub, "[p0 p1] [p2] 16")), rows(&old.Latest); !slices.Equal(got, want) {
		r.Errorf("the events were %q, and are %q", want, got)
	}
	old.checkRecord("rename[E-1] false merge[E-2 E-3] false resolve[E-4] false mark-false[E-5] true undo[] false mute[] false")
	old.checkPhotos(fromBackup)
	old.checkTokens()
	r.checkUpgraded(c, old.hub, !fromBackup)
	for _, want := range was.Calls {
		awaitCall(old, want.ID, want)
	}
	var list struct{ Calls []callRow }
	if must(0, json.Unmarshal(must(old.hub.Get(r.Context(), "/v1/calls?state=all")), &list)); len(list.Calls) != len(was.Calls) {
		r.Errorf("there were %d calls, and now there are %+v", len(was.Calls), list.Calls)
	}
	for _, sent := range was.Sent {
		if code, seq := r.post(c.Cloudlets[sent.At].URL+"/v1/reports", "", sent.Report); code != http.StatusOK || seq != sent.Seq {
			r.Errorf("a retry of report %d, %s, got %d with seq %d", sent.Seq, sent.Report, code, seq)
		}
	}

	old.goOn(c, was.Calls)
	stop()
	r.verifyUpgraded(name)
}

// goOn withdraws an old report, and decides on an old call.
func (r *released) goOn(c *cluster.Cluster, calls []decidedCall) {
	code, seq := r.post(c.Cloudlets[0].URL+"/v1/reports", "", []byte(`{"reporter": "r0-2", "id": "2", "corrects_id": "1", "withdraws": true}`))
	if top := r.await(r.hub, "[p0 p1] [p2] 15").Events[0]; code != http.StatusCreated || top.ID != "E-1" || top.Title != "Old Bridge" {
		r.Errorf("a withdrawal got %d, and the top event is %s, %q", code, top.ID, top.Title)
	}
	mirror := c.Mirrors[0]
	r.eventually(fmt.Sprint("the mirror has ", seq, " reports"), func() bool {
		copied, err := checkup.Fetch[status.Mirror](r.Context(), mirror.URL, cmp.Or(mirror.Token, c.Token))
		return err == nil && copied.Saved == seq
	})
	row := calls[slices.IndexFunc(calls, func(c decidedCall) bool { return c.State == "acknowledged" })].callRow
	r.post(c.Hubs[0].URL+"/v1/calls/"+row.ID, c.Token, []byte(`{"state": "closed", "by": "ops"}`))
	row.State = "closed"
	awaitCall(r, row.ID, row)
}

// awaitCall waits for a row to have the fields of want.
func awaitCall[Row comparable](r *released, id string, want Row) {
	var got Row
	defer func() {
		if got != want {
			r.Logf("it is %+v", got)
		}
	}()
	r.eventually(fmt.Sprintf("the call %+v", want), func() bool {
		data, err := r.hub.Get(r.Context(), "/v1/calls/"+id)
		got = *new(Row)
		return err == nil && json.Unmarshal(data, &got) == nil && got == want
	})
}

// post returns the reply's status, and its seq if it has one.
func (r *rig) post(url, token string, body []byte) (code int, seq uint64) {
	request := must(http.NewRequestWithContext(r.Context(), http.MethodPost, url, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := http.DefaultClient.Do(request)
	must(0, err)
	defer reply.Body.Close()
	var receipt struct{ Seq uint64 }
	must(0, json.NewDecoder(reply.Body).Decode(&receipt))
	return reply.StatusCode, receipt.Seq
}
