package deploy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/checkup"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// released is a cluster that commit e62e221 left, in the archive of that name.
// Its rulings renamed E-1, merged E-3 into E-2, resolved E-4 and split E-6 from
// E-5. One of E-1's two photos is hidden, and p2 is revoked.
type released struct {
	*rig
	name string
	hub  *client.Client
	// The rest is what that commit showed last, from facts.json.
	Tokens  map[string]string
	Hidden  string
	Latest  ranking.Ranking
	Changes []ranking.Change
}

func (r *rig) upgradeRelease(name string, fromBackup bool) {
	r.unpack("e62e221", name)
	old := &released{rig: r, name: name}
	must(0, json.Unmarshal(must(os.ReadFile(r.path(name, "facts.json"))), old))
	must(0, os.WriteFile(r.path("old.yaml"), must(os.ReadFile(r.path(name, "rules.yaml"))), 0o600))
	r.prepare(name, fromBackup)
	c := must(cluster.Load(r.path(name)))
	stop := r.start(c)
	old.hub = client.New(c.Hubs[0].URL, c.Token)

	if got, want := rows(r.await(old.hub, "[p0 p1] [p2] 16")), rows(&old.Latest); !slices.Equal(got, want) {
		r.Errorf("the events were %q, and are %q", want, got)
	}
	old.checkRecord("rename[E-1] false merge[E-2 E-3] false resolve[E-4] false split[E-5] false")
	old.checkPhotos(fromBackup)
	old.checkTokens()
	r.checkUpgraded(c, old.hub, !fromBackup)
	r.crest("rule", "load", "--rules", "old.yaml", "--dir", name)
	r.checkLexicon(old.hub)
	if !fromBackup && !bytes.Equal(must(os.ReadFile(r.path(name, "rules.yaml"))), rules.DefaultFile()) {
		r.Error("rules.yaml is still the old one")
	}
	for _, id := range []string{"x", "y", "z"} {
		r.report(c.Cloudlets[0].URL, id)
	}
	if top := r.await(old.hub, "[p0 p1] [p2] 17").Events[0]; top.ID != "E-1" || top.Title != "Old Bridge" {
		r.Errorf("new reports went to %s, %q", top.ID, top.Title)
	}
	stop()
	r.verifyUpgraded(name)
}

// verifyUpgraded lets only the steps of an earlier computation go unchecked.
func (r *rig) verifyUpgraded(name string) {
	if out, err := r.try("verify", "--dir", name); err != nil && (!strings.Contains(out, "equal the centralized computation") || strings.Contains(out, " 0 rankings")) {
		r.Errorf("verify gave %v: %s", err, out)
	}
	if out, err := r.try("verify", "--since-upgrade", "--dir", name); err != nil {
		r.Errorf("verify --since-upgrade gave %v: %s", err, out)
	}
}

// prepare follows the upgrade in docs/upgrading.md. A cluster must also run from its old settings.
func (r *rig) prepare(name string, fromBackup bool) {
	r.crest("check", "--dir", name)
	if fromBackup {
		r.crest("restore", name+"/ledger.backup", "--dir", name)
		return
	}
	r.crest("upgrade", "--dir", name)
	r.crest("check", "--dir", name)
}

func (r *rig) checkUpgraded(c *cluster.Cluster, hub *client.Client, newSettings bool) {
	if r.checkLexicon(hub); !newSettings {
		return
	}
	for _, n := range slices.Concat(c.Cloudlets, c.Mirrors) {
		if _, err := checkup.Fetch[struct{}](r.Context(), n.URL, c.Token); err == nil {
			r.Errorf("the admin's token opens the status of %s", n.ID)
		}
	}
	r.eventually("crest status finds no fault", func() bool {
		_, err := r.try("status", "--dir", c.Dir, "h0", "p0", "p1")
		return err == nil
	})
	if status := must(hub.Get(r.Context(), "/v1/status")); c.ID == "" || !bytes.Contains(status, []byte(c.ID)) {
		r.Errorf("the folder is of cluster %q, and the hub says %s", c.ID, status)
	}
}

func (r *rig) checkLexicon(hub *client.Client) {
	if !bytes.Equal(must(hub.Document(r.Context(), client.RulesFile)), rules.DefaultFile()) {
		r.Error("the hubs do not have the built-in lexicon")
	}
}

// upgradeOwnWords edits the lexicon that a cluster began with, and has the hub start from that.
func (r *rig) upgradeOwnWords() {
	r.unpack("481f85f", "1")
	first := must(rules.Load(r.path("1/config/rules.json")))
	first.Lexicon.Kinds[0].Weight = 7
	if renewed, ok := first.Lexicon.Renewed(); !ok || renewed.Kinds[0].Weight != 7 {
		r.Error("a lexicon with a weight of its own is not renewed with that weight")
	}
	first.Lexicon.Kinds[0].Words = append(first.Lexicon.Kinds[0].Words, "kaputt")
	must(0, os.WriteFile(r.path("1/config/rules.json"), must(json.Marshal(first)), 0o600))
	must(0, errors.Join(os.RemoveAll(r.path("1/state/hubs/h0")), os.RemoveAll(r.path("1/config/hubs/h0.witness"))))
	c := must(cluster.Load(r.path("1")))
	r.start(c)
	hub := client.New(c.Hubs[0].URL, c.Token)
	if r.await(hub, "[p0 p1 p2] [] 6"); !bytes.Contains(must(hub.Document(r.Context(), client.RulesFile)), []byte("kaputt")) {
		r.Error("a cluster's own word is gone")
	}
}

// start runs a cluster until stop or the test's end, and shows the hubs' logs after a failure.
func (r *rig) start(c *cluster.Cluster) (stop func()) {
	r.Cleanup(func() {
		for _, log := range must(filepath.Glob(filepath.Join(c.LogDir(), "hubs", "*"))) {
			if text := must(os.ReadFile(log)); r.Failed() {
				r.Logf("%s:\n%s", log, text[max(0, len(text)-4000):])
			}
		}
	})
	stop = must(cluster.Start(c, cluster.Supervision{OnCrash: func(err error) { r.Error(err) }})).Stop
	r.Cleanup(stop)
	return stop
}

func rows(r *ranking.Ranking) (list []string) {
	for _, e := range r.Events {
		list = append(list, fmt.Sprint(e.ID, " ", e.Score, " ", e.Reporters))
	}
	return list
}

func (r *released) checkRecord(rulings string) {
	if was := must(r.hub.Revision(r.Context(), r.Latest.Epoch, r.Latest.Revision)); !slices.Equal(rows(was), rows(&r.Latest)) {
		r.Errorf("a published ranking became %q", rows(was))
	}
	var actions []string
	for _, ruling := range must(r.hub.Rulings(r.Context())) {
		actions = append(actions, fmt.Sprint(ruling.Action, ruling.Events, ruling.Undone || ruling.Lapsed))
	}
	if got := strings.Join(actions, " "); got != rulings {
		r.Error("the rulings are", got)
	}
	var now struct{ Changes []ranking.Change }
	must(0, json.Unmarshal(must(r.hub.Get(r.Context(), "/v1/changes?after=0")), &now))
	same := func(a, b ranking.Change) bool {
		return a.Seq == b.Seq && a.Type == b.Type && slices.Equal(a.From, b.From) && slices.Equal(a.To, b.To)
	}
	if !slices.EqualFunc(now.Changes[:min(len(now.Changes), len(r.Changes))], r.Changes, same) {
		r.Errorf("the announcements were %+v, and are %+v", r.Changes, now.Changes)
	}
	var merged struct {
		Into string `json:"merged_into"`
	}
	if must(0, json.Unmarshal(must(r.hub.Get(r.Context(), "/v1/events/E-3")), &merged)); merged.Into != "E-2" {
		r.Errorf("E-3 leads to %q", merged.Into)
	}
}

// checkPhotos expects a hub that kept its disk to keep its photos' addresses too.
func (r *released) checkPhotos(fetchedAgain bool) {
	for i, was := range r.Latest.Events {
		r.eventually("the photos of "+was.ID, func() bool {
			photos := must(r.hub.Latest(r.Context())).Events[i].Photos
			return len(photos) == len(was.Photos) && !slices.ContainsFunc(photos, func(p ranking.Photo) bool {
				data, _ := r.hub.Photo(r.Context(), p)
				return len(data) == 0 || p.URL == r.Hidden
			})
		})
		for _, p := range was.Photos {
			if data, err := r.hub.Photo(r.Context(), p); len(data) == 0 && !fetchedAgain {
				r.Errorf("%s is gone: %v", p.URL, err)
			}
		}
	}
	if _, err := r.hub.Get(r.Context(), r.Hidden); !errors.As(err, new(*client.Error)) {
		r.Errorf("the hidden photo gave %v", err)
	}
}

func (r *released) checkTokens() {
	for name, works := range map[string]bool{"Sector 4": true, "Lost laptop": false} {
		if _, err := client.New(r.hub.URL(), r.Tokens[name]).Rulings(r.Context()); works != (err == nil) {
			r.Errorf("the token of %s gave %v", name, err)
		}
	}
}
