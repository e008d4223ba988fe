package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"crest/internal/model/call"
)

func TestASearchFindsAFlatThatIsNamedLikeATeam(t *testing.T) {
	h := twoDistricts(t)
	word := h.later(3, call.FollowUp)
	word.Text = "we are in unit 7"
	h.Call("p0", word)
	h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "ops", "owner": "Unit 4"}`)
	var wrong error
	if !strings.Contains(h.get("/v1/calls?q=unit+7"), `"id":"C-p0-1"`) {
		wrong = errors.New("it is not found")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

func TestTheFileOfCallsMarksAMessageThatWasTakenBack(t *testing.T) {
	h := twoDistricts(t)
	word, back := h.later(3, call.FollowUp), h.later(4, call.TakenBack)
	word.Text, word.Key = "the back stairs are safe", 77
	back.Text, back.Corrects = "", word.Key
	h.Call("p0", word)
	h.Call("p0", back)
	if row := h.get("/v1/calls/C-p0-1"); !strings.Contains(row, `"replaced":true`) {
		t.Fatal("nothing is taken back in", row)
	}
	var wrong error
	if strings.Contains(h.get("/v1/calls.csv"), "\n"+word.Text+"\n") {
		wrong = errors.New("it has no mark")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
