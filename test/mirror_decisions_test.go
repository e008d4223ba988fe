package test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/model/report"
)

// awaitReply repeats a request until its reply has some words.
func (m *mirrored) awaitReply(method, url, token, body, words string) {
	m.t.Helper()
	var reply []byte
	for deadline := time.Now().Add(time.Minute); !strings.Contains(string(reply), words); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("%s gives %s", url, reply)
		}
		request, err := http.NewRequestWithContext(m.t.Context(), method, url, strings.NewReader(body))
		m.must(err)
		request.Header.Set("Authorization", "Bearer "+token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			reply, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
	}
}

func TestAMirrorKeepsWhatStaffDecideWhileCutOff(t *testing.T) {
	m := startMirrored(t)
	hub := m.Supervisor.Hubs[0]
	m.await("complete", complete)
	hub.Kill()
	m.send(0, &report.Report{ID: "plea", Reporter: "ana", Text: "We are trapped at 12 Elm Street"})
	m.awaitReply(http.MethodPost, m.cloudlet.URL+"/v1/local/calls/C-p0-1", m.cloudlet.Token, `{"by": "Ana", "owner": "Boat 3"}`, "Boat 3")
	m.swapDisk(m.cloudlet, "")
	m.cloudlet.Revive()
	hub.Revive()
	m.awaitReply(http.MethodGet, hub.URL+"/v1/calls/C-p0-1", m.Token, "", "Boat 3")
}

func TestADecisionSaysWhetherTheMirrorHasIt(t *testing.T) {
	m := startMirrored(t)
	m.await("complete", complete)
	m.Supervisor.Hubs[0].Kill()
	m.send(0, &report.Report{ID: "plea", Reporter: "ana", Text: "We are trapped at 12 Elm Street"})
	decide := func(owner, want string) {
		m.awaitReply(http.MethodPost, m.cloudlet.URL+"/v1/local/calls/C-p0-1", m.cloudlet.Token, `{"by": "Ana", "owner": "`+owner+`"}`, want)
	}
	decide("Boat 3", `"mirrored":true`)
	m.mirror.Kill()
	decide("Boat 4", `"mirrored":false`)
	m.mirror.Revive()
	decide("Boat 5", `"mirrored":true`)
}
