package hubs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/rehearsal"
	"crest/internal/photo/phototest"
)

func (r *rig) declareDisk(hub int, gigabytes float64) {
	var settings map[string]any
	data, err := os.ReadFile(r.layout.Hubs[hub].Config)
	r.must(errors.Join(err, json.Unmarshal(data, &settings)))
	settings["disk_gb"] = gigabytes
	data, err = json.Marshal(settings)
	r.kill(hub)
	r.must(errors.Join(err, os.WriteFile(r.layout.Hubs[hub].Config, data, 0o600)))
	r.revive(hub)
}

func TestAHubAtItsSizeGivesUpOldPhotosAndNoCall(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Build(t), 1)
	event := r.report(0, "Pelican Bridge is down", rehearsal.Photo{Bytes: func() []byte { return phototest.JPEG(1, 640, 480) }})
	r.mustCrest("rule", "resolve", event.ID)
	r.await(0, func(got *ranking.Ranking) bool { return len(got.Events) == 0 })
	dir := r.layout.Hubs[0].Dir
	photos := func(want bool) {
		r.until(fmt.Sprint("it has photos: ", want), func(context.Context) bool { return megabytes(filepath.Join(dir, "gallery")) > 0 == want })
	}
	photos(true)
	r.must(os.WriteFile(filepath.Join(dir, "stands for a long record"), make([]byte, 10e6), 0o600))
	r.declareDisk(0, 0.01)
	r.awaitTrouble(0, health.DiskLow, true)
	photos(false)
	r.send("We are trapped in the attic at 12 Oak Street")
	r.shows("/v1/calls", "12 Oak Street")

	r.declareDisk(0, 1)
	photos(true)
	backups := t.TempDir() + "/marisol/"
	r.mustCrest("backup", backups)
	r.restore(backups)
	r.shows("/v1/calls", "12 Oak Street")
	r.await(0, func(got *ranking.Ranking) bool {
		return got.Complete && !slices.ContainsFunc(got.Events, func(e ranking.Event) bool { return e.ID == event.ID })
	})
}
