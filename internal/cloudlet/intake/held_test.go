package intake

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/cloudlet/store"
)

func (c cloudlet) switchTo(t *testing.T, mode store.Mode) {
	t.Helper()
	err := c.store.Suspend(t.Context(), mode)
	if mode == store.Numbering && err == nil {
		err = c.store.Resume(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// wantStatus posts a report, or a line that only asks about one.
func (c cloudlet) wantStatus(t *testing.T, path, body string, want int) {
	t.Helper()
	status, reply := c.call(t, http.MethodPost, "/v1/reports"+path, "application/json", body)
	if path == "" && status != want || path != "" && !strings.Contains(string(reply), fmt.Sprintf(`"status":%d`, want)) {
		t.Errorf("%s at %q gets %d %s; want %d", body, path, status, reply, want)
	}
}

func TestAHeldFormKeepsItsPhotoAndIsTakenBack(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	p.switchTo(t, store.Holding)
	form := p.open("/")
	asked := p.send(form, "text", "my house is on fire", "photo@", picture())
	expectPage(t, p.send(form, "text", "my car is on fire"), http.StatusConflict, "my house is on fire")
	placed := p.send(asked, "here", "on")
	expectPage(t, placed, http.StatusAccepted, "Photos saved: 1")
	expectPage(t, p.press(sendPath+"?do=withdraw", p.press(editPath, placed)), http.StatusAccepted)
	p.switchTo(t, store.Numbering)
	all := p.saved(t)
	if len(all) != 3 || all[1].Photos != 1 || all[1].Report.Corrects != 1 || all[2].Report.Corrects != 2 || !all[2].Report.Withdraws {
		t.Errorf("the log is %+v", all)
	}
}

func TestAWithdrawalBySeqIsNotRefusedByALogThatMayBeShort(t *testing.T) {
	const own, others = `{"id":"w","reporter":"ana","corrects":1,"withdraws":true}`, `{"id":"w","reporter":"ben","corrects":1,"withdraws":true}`
	c, mirror := start(t), start(t)
	mirror.wantStatus(t, "", `{"id":"a","reporter":"ana","text":"fire"}`, http.StatusCreated)
	c.switchTo(t, store.Paused)
	c.wantStatus(t, "", own, http.StatusServiceUnavailable)
	c.switchTo(t, store.Holding)
	for _, body := range []string{own, own, others} {
		c.wantStatus(t, "", body, http.StatusAccepted)
	}
	extract, err := mirror.store.Export(0)
	if err != nil || c.store.Adopt(t.Context(), extract) != nil {
		t.Fatal(err)
	}
	c.switchTo(t, store.Numbering)
	if all := c.saved(t); len(all) != 3 || all[1].Report.Corrects != 1 || all[2].Report.Corrects != 0 {
		t.Errorf("the log is %+v", all)
	}
	c.wantStatus(t, "", own, http.StatusOK)
	c.wantStatus(t, "", others, http.StatusForbidden)
}

func TestARetryAndAQuestionGetTheSameStatus(t *testing.T) {
	c := start(t)
	for _, body := range []string{
		`{"id":"a","reporter":"ana","text":"fire","photo_location":{"lat":29.3,"lon":-90}}`,
		`{"id":"b","reporter":"ana","text":"smoke","corrects":1}`,
		`{"id":"c","reporter":"ana","corrects_id":"b","withdraws":true}`,
		`{"id":"d","reporter":"ana","corrects_id":"e","withdraws":true}`,
		`{"id":"e","reporter":"ana","text":"flood"}`,
	} {
		c.wantStatus(t, "/saved", body, http.StatusNotFound)
		c.wantStatus(t, "", body, http.StatusCreated)
		c.wantStatus(t, "", body, http.StatusOK)
		c.wantStatus(t, "/saved", body, http.StatusOK)
	}
	for _, body := range []string{
		`{"id":"a","reporter":"ana","text":"fire","photo_location":{"lat":29.4,"lon":-90}}`,
		`{"id":"a","reporter":"ana","text":"fire"}`,
		`{"id":"b","reporter":"ana","text":"smoke","corrects":3}`,
	} {
		c.wantStatus(t, "", body, http.StatusConflict)
		c.wantStatus(t, "/saved", body, http.StatusConflict)
	}
}

func TestAFieldInAPartOfItsOwnIsRefusedAndNotDropped(t *testing.T) {
	c := start(t)
	if got := c.post(t, formType, parts("text", "We are trapped", "photo@", picture())); got.Status != http.StatusBadRequest || c.store.Head() != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestHalfAPinIsLeftOutWithAWarning(t *testing.T) {
	if got := start(t).post(t, "application/json", `{"text":"fire","location":{"lat":29.3,"lng":-90}}`); len(got.Warnings) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAPositionUnderOtherNamesGetsAWarning(t *testing.T) {
	c := start(t)
	for location, want := range map[string]int{`{"latitude":29.3,"longitude":-90}`: 1, `{"type":"Point","coordinates":[-90,29.3]}`: 1, `{"lat":null,"lon":null}`: 0} {
		if got := c.post(t, "application/json", `{"text":"fire","location":`+location+`}`); len(got.Warnings) != want {
			t.Errorf("%s gets %+v", location, got)
		}
	}
}
