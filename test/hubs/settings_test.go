package hubs

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"crest/internal/cloudlet/status"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster/clustertest"
)

// atCloudlet makes a request with the cloudlet's token. The status is 0 if there is no reply.
func (r *rig) atCloudlet(ctx context.Context, cloudlet int, method, path, body string) (status int, reply []byte) {
	node := r.layout.Cloudlets[cloudlet]
	request, err := http.NewRequestWithContext(ctx, method, node.URL+path, strings.NewReader(body))
	r.must(err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	reply, _ = io.ReadAll(response.Body) // The caller finds what is cut short.
	return response.StatusCode, reply
}

func (r *rig) awaitMember(hub, cloudlet int, what string, wanted func(client.Member) bool) {
	r.Helper()
	r.until(what, func(ctx context.Context) bool {
		fleet, err := r.clients[hub].Fleet(ctx)
		return err == nil && len(fleet) > cloudlet && wanted(fleet[cloudlet])
	})
}

func (r *rig) awaitBudget(cloudlet int, bytes int64) {
	r.Helper()
	r.until(fmt.Sprint("the cloudlet keeps to ", bytes), func(ctx context.Context) bool {
		var own status.Cloudlet
		_, reply := r.atCloudlet(ctx, cloudlet, http.MethodGet, "/v1/status", "")
		return json.Unmarshal(reply, &own) == nil && own.Budget.BudgetBytes == bytes
	})
}

func TestACloudletIsSeenAndChangedFromAnyHubThoughItIsAway(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Build(t), 3)
	leader, followers := r.roles()
	r.awaitMember(followers[0], 0, "a follower shows its health", func(m client.Member) bool {
		return m.Health != nil && m.Health.Version != "" && m.Health.FreeMB > 0
	})

	away := r.nodes.Cloudlets[0]
	away.Kill()
	r.await(leader, func(got *ranking.Ranking) bool { return !got.Complete })
	r.mustCrest("fleet", "set", "p0", "--name", "Belle Chasse", "--budget-bytes", "90000", "--lat", "30", "--lon", "-91")
	r.until("the fleet lists the change", func(context.Context) bool {
		out, _ := r.crest("fleet")
		return strings.Contains(out, "has yet to take") && strings.Contains(out, "Belle Chasse")
	})
	r.kill(leader)
	away.Revive()
	r.awaitMember(followers[0], 0, "it has moved", func(m client.Member) bool { return m.Amended != nil && !m.Amended.Pending && m.Location.Lat == 30 })
	r.awaitBudget(0, 90_000)

	// It keeps the new budget through a start that finds no hub, and that has a warning to log.
	r.kill(followers...)
	away.Kill()
	r.must(os.WriteFile(strings.TrimSuffix(away.Config, ".json")+".budget", []byte("damaged"), 0o600))
	away.Revive()
	r.awaitBudget(0, 90_000)
	r.revive(r.all()...)
	_, followers = r.roles()
	r.until("a follower shows its errors", func(ctx context.Context) bool {
		found, err := r.clients[followers[0]].Examine(ctx, "p0")
		return err == nil && len(found.Findings) > 5 && len(found.Errors) > 0
	})
	r.finish()
}

func TestATrucksReportsStayWhereItStood(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Build(t), 1)
	r.await(0, complete)
	stops := []float64{29.1, 29.5, 29.9}
	for i, lat := range stops {
		if code, reply := r.atCloudlet(t.Context(), 0, http.MethodPost, "/v1/position", fmt.Sprintf(`{"lat": %v, "lon": -90.5}`, lat)); code != http.StatusOK {
			t.Fatalf("%d %s", code, reply)
		}
		for n := range 6 {
			report := fmt.Sprintf(`{"reporter": "%d-%d", "text": "The building is on fire", "here": true}`, i, n)
			if code, reply := r.atCloudlet(t.Context(), 0, http.MethodPost, "/v1/reports", report); code != http.StatusCreated {
				t.Fatalf("%d %s", code, reply)
			}
		}
		r.awaitMember(0, 0, "the hub follows the truck", func(m client.Member) bool { return m.Location.Lat == lat })
		r.await(0, complete)
	}
	r.await(0, func(got *ranking.Ranking) bool {
		return !slices.ContainsFunc(stops, func(lat float64) bool {
			return !slices.ContainsFunc(got.Events, func(e ranking.Event) bool {
				return e.Reporters == 6 && e.Location != nil && e.Location.Lat > lat-0.01 && e.Location.Lat < lat+0.01
			})
		})
	})
	r.verify()
}
