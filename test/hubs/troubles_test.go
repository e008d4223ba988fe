package hubs

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"crest/internal/model/config"
	"crest/internal/model/health"
)

func TestEveryHubNamesACloudletsTroubleForAsLongAsItLasts(t *testing.T) {
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	cloudlet := r.nodes.Cloudlets[0]
	settings, err := config.LoadCloudlet(cloudlet.Config)
	r.must(err)
	r.must(errors.Join(os.Remove(settings.Witness), os.Mkdir(settings.Witness, 0o700)))
	for _, lasts := range []bool{true, false} {
		cloudlet.Kill()
		cloudlet.Revive()
		for hub := range r.clients {
			r.awaitTrouble(hub, health.Unwitnessed, lasts)
		}
		r.until("crest status and the metrics agree", func(ctx context.Context) bool {
			out, _ := r.crest("status", "h0")
			metrics, _ := r.clients[0].Get(context.WithoutCancel(ctx), "/metrics")
			return strings.Contains(out, "p0: It cannot write its witness") == lasts && strings.Contains(string(metrics), `kind="unwitnessed",node="p0"} 1`) == lasts
		})
		r.must(os.Remove(settings.Witness))
	}
}
