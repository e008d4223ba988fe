package outage

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/operation"
)

func TestAPurgeOfARealOperationLeavesOnlyTheCarriedCalls(t *testing.T) {
	r := start(t, plan{})
	var hers struct{ Code string }
	r.must(json.Unmarshal(r.post(far, "application/json", []byte(`{"reporter": "ana", "text": "We are trapped at 30 Ash Street"}`)), &hers))
	r.post(far, "application/json", []byte(`{"reporter": "ben", "text": "We are trapped at 40 Oak Avenue"}`))
	r.post(far, "application/json", []byte(`{"reporter": "cy", "text": "It is 50 Fir Road"}`))
	r.wantText("/v1/calls", "40 Oak Avenue")
	r.wantText("/v1/calls", "30 Ash Street")
	r.settled()
	r.decideOnce("C-p2-1", `{"state": "closed", "answer": "Walk to the school", "by": "Sector 4"}`)
	r.until("her receipt has the answer", func() bool {
		_, body := exchange(http.MethodGet, r.layout.Cloudlets[far].URL+"/v1/receipts/"+hers.Code, nil, nil)
		return strings.Contains(string(body), "Walk to the school")
	})
	r.crest("operation", "start", "second", "--carry")
	r.crest("operation", "purge", "unnamed")
	r.until("the purge has reached every node", func() bool {
		return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[0].Unreached) == 0
	})
	var held []byte
	r.must(filepath.WalkDir(r.layout.Cloudlets[far].Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It may be a folder, or have gone.
		held = append(held, data...)
		return nil
	}))
	for text, stays := range map[string]bool{"40 Oak Avenue": true, "30 Ash Street": false, "50 Fir Road": false, "Walk to the school": false} {
		if bytes.Contains(held, []byte(text)) != stays {
			t.Errorf("%q should stay at its cloudlet: %v", text, stays)
		}
	}
}

func TestAPurgeLeavesAnAddressWhoseCallWaitsAtACloudletThatWasJustCutOff(t *testing.T) {
	r := start(t, plan{})
	r.post(near, "application/json", []byte(`{"reporter": "cy", "text": "It is 50 Fir Road"}`))
	r.await("his address is ranked", func(p published) bool { return p.Complete && p.Producers[0].Cut == 1 })
	heal := cut(r, far)
	r.post(far, "application/json", []byte(`{"reporter": "cy", "text": "We are trapped and my son is not breathing"}`))
	r.crest("operation", "start", "second", "--wait", "0s")
	r.crest("operation", "purge", "unnamed", "--wait", "0s")
	r.until("the purge has reached all but his plea's cloudlet", func() bool {
		return len(get[struct{ Operations []operation.Listed }](r, "/v1/operations").Operations[0].Unreached) == 1
	})
	heal()
	r.wantText("/v1/calls", "not breathing")
	r.wantText("/v1/calls", "50 Fir Road")
}
