package test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestStaffSeeACallThatIsHeldForTheMirror(t *testing.T) {
	m := startMirrored(t)
	m.post("a1")
	m.halt(m.mirror)
	m.swapMachine("")
	m.cloudlet.Revive()
	ask := func(method, path, body string) (int, string) {
		request, err := http.NewRequest(method, m.cloudlet.URL+path, strings.NewReader(body))
		m.must(err)
		request.Header.Set("Authorization", "Bearer "+m.cloudlet.Token)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err.Error()
		}
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return reply.StatusCode, string(text)
	}
	var status int
	var page string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		status, _ = ask(http.MethodPost, "/v1/reports", `{"id": "1", "reporter": "gym", "danger": true, "text": "Man not breathing in the shelter gym"}`)
		if _, page = ask(http.MethodGet, "/v1/local/calls", ""); status == http.StatusAccepted && strings.Contains(page, "shelter gym") {
			return
		}
	}
	t.Errorf("the call got %d, and the staff see %s", status, page)
}
