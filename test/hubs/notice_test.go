package hubs

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestARestorePutsNoReplacedNoticeBack(t *testing.T) {
	t.Parallel()
	r := start(t, buildSettable(t), 1)
	r.await(0, complete)
	awaitForm := func(text string, shown bool) (form string) {
		r.until(fmt.Sprintf("the form shows %q: %v", text, shown), func(ctx context.Context) bool {
			status, page := r.atCloudlet(ctx, 0, http.MethodGet, "/", "")
			form = string(page)
			return status == http.StatusOK && strings.Contains(form, text) == shown
		})
		return form
	}
	post := func(text string) {
		r.until("the hub takes a notice", func(ctx context.Context) bool {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.layout.Hubs[0].URL+"/v1/notices", strings.NewReader(fmt.Sprintf(`{"all": true, "text": %q}`, text)))
			r.must(err)
			request.Header.Set("Authorization", "Bearer "+r.layout.Token)
			reply, err := http.DefaultClient.Do(request)
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		})
		awaitForm(text, true)
	}
	post("Leave by the highway")
	backup := r.backup()
	post("The highway is under water")
	r.restore(backup)
	if strings.Contains(awaitForm("The highway is under water", false), "Leave by the highway") {
		t.Error("the replaced notice is back")
	}
	post("Stay here")
}
