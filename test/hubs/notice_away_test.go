package hubs

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/ops/cluster/clustertest"
)

func TestASiteThatWasOffGetsTheNewestNoticeAfterARestore(t *testing.T) {
	t.Parallel()
	const older, newest = "Leave by the highway", "The highway is under water"
	r := start(t, clustertest.Build(t), 1)
	r.await(0, complete)
	awaitOlder := func(shown bool) (form string) {
		r.until(fmt.Sprintf("the form shows the older notice: %v", shown), func(ctx context.Context) bool {
			status, page := r.atCloudlet(ctx, 1, http.MethodGet, "/", "")
			form = string(page)
			return status == http.StatusOK && strings.Contains(form, older) == shown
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
	}
	post(older)
	awaitOlder(true)
	r.nodes.Cloudlets[1].Kill()
	post(newest)
	r.restore(r.backup())
	r.nodes.Cloudlets[1].Revive()
	if !strings.Contains(awaitOlder(false), newest) {
		t.Error("the form shows no notice")
	}
}
