package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

func TestARefusalSaysHowFreshTheHubIs(t *testing.T) {
	made := apitest.New(t, 0)
	made.Hub = "h0"
	unknown := serveHub(t, made).as("wrong", http.MethodGet, "/v1/status", "")
	made.Withheld = func() error { return errors.New("it is new") }
	withheld := serveHub(t, made).do(http.MethodGet, "/v1/status", "")
	if got := unknown.Header(); unknown.Code != http.StatusUnauthorized || got.Get("Crest-Hub") != "h0" || got.Get("Crest-Fresh") != "true" {
		t.Errorf("an unknown token gave %d, %v", unknown.Code, got)
	}
	if got := withheld.Header(); withheld.Code != http.StatusServiceUnavailable || got.Get("Crest-Hub") != "h0" || got.Get("Crest-Fresh") != "false" {
		t.Errorf("a hub that serves nothing gave %d, %v", withheld.Code, got)
	}
}

func TestACloudletThatIsToRetireLaterIsWatched(t *testing.T) {
	h := newHub(t)
	if err := h.ledger.Adopt([]config.Enrolled{{ID: "m0", PublicKey: "one key"}, {ID: "p0", PublicKey: "another"}}); err != nil {
		t.Fatal(err)
	}
	h.publish(0, 1, "Pelican Bridge")
	if _, err := h.ledger.Retire(ledger.Retirement{Cloudlet: "m0", Act: access.Act{By: "ops", At: lt.During(lt.Epoch + 1)}, FromEpoch: lt.Epoch + 1000}); err != nil {
		t.Fatal(err)
	}
	if metrics := h.get("/metrics"); !strings.Contains(metrics, `crest_hub_cloudlet_backlog_epochs{cloudlet="m0",reason="unreachable"}`) {
		t.Error("no alert can fire for it")
	}
}

func TestAHubThatLagsRevokesNoTokenByItsName(t *testing.T) {
	made := apitest.New(t, 0)
	if err := made.Ledger.CreateToken(access.Holder{Name: "Ana", Role: access.Viewer}, "hash", access.Act{By: "ops"}); err != nil {
		t.Fatal(err)
	}
	levelAt := time.Now()
	made.HubState = func() api.HubState { return api.HubState{Leader: "h1", FreshAt: levelAt} }
	if reply := serveHub(t, made).do(http.MethodDelete, "/v1/tokens/Ana?by=ops", ""); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("it gave %d, %s", reply.Code, reply.Body)
	}
}
