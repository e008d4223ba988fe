package board_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
)

// rig is a cluster of real processes whose hubs serve TLS, with two cloudlets whose links can be cut.
type rig struct {
	*testing.T
	*cluster.Supervisor
	// admin is the token that is nobody's own.
	admin string
	links []rehearsal.Links
	http  *http.Client
}

func startRig(t *testing.T, program string, flags ...string) *rig {
	t.Parallel()
	dir := t.TempDir()
	const fleet = `{"producers": [{"id": "north", "lat": 29.4, "lon": -90, "kbps": 2000}, {"id": "south", "name": "The <south> school", "lat": 29.2, "lon": -90, "kbps": 2000}]}`
	r := &rig{T: t}
	r.check(os.WriteFile(filepath.Join(dir, "fleet.json"), []byte(fleet), 0o600))
	create := exec.CommandContext(t.Context(), program, append([]string{"init", "--dir", "cluster", "--fleet", "fleet.json", "--epoch", "1s"}, flags...)...)
	create.Dir = dir
	if out, err := create.CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	c := must(cluster.Load(filepath.Join(dir, "cluster")))
	r.admin = c.Token
	r.addTLS(c, dir)
	for i := range c.Cloudlets {
		command, links, err := rehearsal.Interpose(c.Cloudlets[i].Command, netem.Shape{}, uint64(i))
		t.Cleanup(links.Close)
		r.check(err)
		c.Cloudlets[i].Command, r.links = command, append(r.links, links)
	}
	r.Supervisor = must(cluster.Start(c, cluster.Supervision{OnCrash: func(err error) { t.Error(err) }}))
	t.Cleanup(r.Stop)
	r.await("a complete ranking", func(latest *ranking.Ranking) bool { return latest.Complete })
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// addTLS gives the hubs a certificate that the browser trusts.
func (r *rig) addTLS(c *cluster.Cluster, dir string) {
	chain, key, err := signer.Issue("127.0.0.1")
	r.check(err)
	files := map[string]string{"cert": filepath.Join(dir, "hub.crt"), "key": filepath.Join(dir, "hub.key")}
	r.check(os.WriteFile(files["cert"], chain, 0o600))
	r.check(os.WriteFile(files["key"], key, 0o600))
	for i, hub := range c.Hubs {
		path := hub.Command[slices.Index(hub.Command, "--config")+1]
		var settings map[string]any
		r.check(json.Unmarshal(bytes.ReplaceAll(must(os.ReadFile(path)), []byte("http://"), []byte("https://")), &settings))
		settings["tls"] = files
		r.check(os.WriteFile(path, must(json.Marshal(settings)), 0o600))
		c.Hubs[i].URL = strings.Replace(hub.URL, "http://", "https://", 1)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(signer.PEM())
	r.http = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
}

// call asks each hub in turn, as the admin, until one succeeds.
func (r *rig) call(method, path, body string, reply any) {
	r.Helper()
	r.callUnless("", method, path, body, reply)
}

// callUnless returns false at a refusal that has some words. All tries have one key, since one that got no answer may have been committed.
func (r *rig) callUnless(refusal, method, path, body string, reply any) bool {
	r.Helper()
	last, key := "", rand.Text()
	for i, deadline := 0, time.Now().Add(patience); time.Now().Before(deadline); i++ {
		request := must(http.NewRequestWithContext(r.Context(), method, r.Hubs[i%len(r.Hubs)].URL+path, strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + r.admin}, "Idempotency-Key": {key}}
		response, err := r.http.Do(request)
		if last = fmt.Sprint(err); err == nil {
			data, err := io.ReadAll(response.Body)
			response.Body.Close()
			if last = string(data); err == nil && response.StatusCode < http.StatusMultipleChoices {
				r.check(json.Unmarshal(data, reply))
				return true
			}
		}
		if refusal != "" && strings.Contains(last, refusal) {
			return false
		}
		time.Sleep(50 * time.Millisecond)
	}
	r.Fatalf("%s %s: %s", method, path, last)
	return false
}

// newToken revokes a token that was made though its answer was lost, since a hub shows each only once.
func (r *rig) newToken(name, role string, districts ...string) string {
	r.Helper()
	var made struct{ Token string }
	holder := must(json.Marshal(map[string]any{"name": name, "role": role, "districts": districts}))
	for !r.callUnless("has a token already", http.MethodPost, "/v1/tokens", string(holder), &made) {
		r.call(http.MethodDelete, "/v1/tokens/"+url.PathEscape(name), "", new(any))
	}
	return made.Token
}

// await returns the first latest ranking that is as wanted.
func (r *rig) await(what string, wanted func(*ranking.Ranking) bool) *ranking.Ranking {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		latest := new(ranking.Ranking)
		if r.call(http.MethodGet, "/v1/rankings/latest", "", latest); wanted(latest) {
			return latest
		}
		if ctx.Err() != nil {
			r.Fatalf("never %s; the latest is %+v", what, latest)
		}
	}
}

// open signs a new holder in at a hub.
func (r *rig) open(hub int, name, role string, districts ...string) *tab {
	token := r.newToken(name, role, districts...)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) { // until that hub has the token too
		request := must(http.NewRequestWithContext(r.Context(), http.MethodGet, r.Hubs[hub].URL+"/v1/status", nil))
		request.Header.Set("Authorization", "Bearer "+token)
		if response, err := r.http.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			break
		}
	}
	return openAt(r.T, r.Hubs[hub].URL, token)
}

// rulings gives each ruling's author and action.
func (r *rig) rulings() string {
	var reply struct{ Rulings []struct{ By, Action string } }
	r.call(http.MethodGet, "/v1/rulings", "", &reply)
	return fmt.Sprint(reply.Rulings)
}

// tell has people report one thing at a cloudlet. The first, "TEXT-0", sends the photo if there is one.
func (r *rig) tell(cloudlet, people int, text string, lat, lon float64, photo []byte) {
	r.Helper()
	for i := range people {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		at := &report.Location{Lat: lat + float64(i%5)/1e4, Lon: lon + float64(i%7)/1e4}
		r.check(form.WriteField("report", string(must(json.Marshal(report.Report{Reporter: fmt.Sprint(text, "-", i), Text: text, Location: at})))))
		if i == 0 && photo != nil {
			must(must(form.CreateFormFile("photo", "photo.jpg")).Write(photo))
		}
		r.check(form.Close())
		reply, err := http.Post(r.Cloudlets[cloudlet].URL+"/v1/reports", form.FormDataContentType(), &body)
		r.check(err)
		if reply.Body.Close(); reply.StatusCode != http.StatusCreated {
			r.Fatal(reply.Status)
		}
	}
}
