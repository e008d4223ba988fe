package outage

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"testing"
)

// restartHubWithDrill sets "drill" in the hub's settings, which is all that marks a drill made by an earlier release.
func (r *rig) restartHubWithDrill(drill bool) {
	defer killHub(r)()
	command, settings := r.layout.Hubs[0].Command, map[string]any{}
	path := command[slices.Index(command, "--config")+1]
	text, err := os.ReadFile(path)
	r.must(err)
	r.must(json.Unmarshal(text, &settings))
	settings["drill"] = drill
	text, err = json.Marshal(settings)
	r.must(err)
	r.must(os.WriteFile(path, text, 0o600))
}

func TestADrillReachesTheFormAndOutlastsItsSetting(t *testing.T) {
	r := start(t, plan{})
	formSaysSo := func() bool {
		_, form := exchange(http.MethodGet, r.layout.Cloudlets[far].URL, http.Header{}, nil)
		return bytes.Contains(form, []byte("This is an exercise"))
	}
	if formSaysSo() {
		t.Fatal("a real form says that it is an exercise")
	}
	r.restartHubWithDrill(true)
	r.until("the form says that this is an exercise", formSaysSo)
	r.tell(far, market, 3)
	r.ranked(market)

	r.restartHubWithDrill(false)
	r.awaitReady(r.layout.Hubs[0])
	if _, alert := r.request(http.MethodGet, "/v1/rankings/latest.cap", ""); !bytes.Contains(alert, []byte("<status>Exercise</status>")) {
		t.Errorf("the alert is %s", alert)
	}

	defer cut(r, far)()
	kill(r, far)()
	r.until("the form says so after a restart without a link", formSaysSo)
}
