package check_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/ops/check"
	"crest/internal/ops/cluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// files returns the text of a hub's, a cloudlet's and a mirror's file, for machines of their own.
func files(t *testing.T) map[config.Kind]string {
	c := must(cluster.Init(cluster.Plan{
		Dir: t.TempDir(), HubHosts: []string{"hub0", "10.0.0.1", "[fd00::2]:9000"},
		Sources: rules.Sources{Fleet: &fleet.Fleet{Producers: []fleet.Producer{{ID: "p0", Kbps: 64}}}, Epoch: time.Minute, Window: "6", K: 25},
	}))
	mirror := must(cluster.AddMirror(c.Dir, "p0", "192.168.1.9"))
	text := func(n cluster.Node) string { return string(must(os.ReadFile(n.Config))) }
	return map[config.Kind]string{config.HubKind: text(c.Hubs[0]), config.CloudletKind: text(c.Cloudlets[0]), config.MirrorKind: text(mirror)}
}

func save(t *testing.T, text string, mode os.FileMode) string {
	path := filepath.Join(t.TempDir(), "node.json")
	if err := os.WriteFile(path, []byte(text), mode); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFilesAsNotepadSavesThemAreSoundAndStayUntouched(t *testing.T) {
	for kind, text := range files(t) {
		path := save(t, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"), 0o600)
		if got, err := check.File(path); got != kind || err != nil || len(must(os.ReadDir(filepath.Dir(path)))) != 1 {
			t.Errorf("a %s's file gave %q, %v", kind, got, err)
		}
	}
}

func TestEachFaultIsNamedWithItsLine(t *testing.T) {
	sound := files(t)
	const hub, cloudlet = config.HubKind, config.CloudletKind
	for _, c := range []struct {
		kind                 config.Kind
		find, replace, words string
	}{
		{cloudlet, `"budget_bytes"`, `"buget_bytes"`, "correct it to one of budget_bytes,"},
		{hub, `"kbps"`, `"kpbs"`, `no setting "kpbs"`},
		{hub, `"witness"`, `"witnes"`, `one of addresses, `},
		{cloudlet, `"kbps": 64`, `"kbps": "64"`, "a number, without quotes"},
		{cloudlet, `"kbps": 64`, `"kbps": 64, "kbps": 6`, "keep one"},
		{cloudlet, `"kbps": 64`, `"kbps": 64,`, "comma"},
		{cloudlet, `"kbps": 64`, `"kbps": -1`, "above 0"},
		{cloudlet, `"kbps": 64`, `"kbps": 64, "daily_bytes": 5`, "at least 100000"},
		{cloudlet, `"kbps": 64`, `"kbps": 64, "gateways": ["10.0.0"]`, `correct "gateways.0"`},
		{hub, `"budget_bytes": \d+`, `"budget_bytes": 3000`, "12000 or more"},
		{cloudlet, `":8080"`, `"8080"`, "HOST:PORT"},
		{cloudlet, `"hub0:8443"`, `"https://hub0:8443"`, "HOST:PORT"},
		{cloudlet, `"10.0.0.1:8443"`, `"10.0.0.256:8443"`, "HOST:PORT"},
		{hub, `"hub0:8444"`, `"0.0.0.0:8444"`, "names no machine"},
		{hub, `":8444"`, `":8443"`, "a port of its own"},
		{hub, `"public_key": "[^"]*"`, `"public_key": "` + strings.Repeat("A", 43) + `="`, "own key"},
		{hub, `"key": "h0.key"`, `"key": "h0.tls.key"`, "not an Ed25519"},
		{cloudlet, `"key": "p0.key"`, `"key": "gone.key"`, "no such file"},
		{hub, `"tls": {[^}]*}`, `"tls": {"cert": "h0.tls.crt", "key": "h0.key"}`, "its private key"},
		{hub, `"http": ":8443",([^{]*)"tls": {[^}]*},`, `"http": ":8443",$1`, "unencrypted"},
		{hub, `"dir"`, `"basemap": "gone.pmtiles", "dir"`, "copy the .pmtiles"},
		{config.MirrorKind, `"cloudlet_key": "`, `"cloudlet_key": "x`, "not a public key"},
	} {
		text, pattern := sound[c.kind], regexp.MustCompile(c.find)
		at := pattern.FindStringIndex(text)
		path := save(t, text[:at[0]]+pattern.ReplaceAllString(text[at[0]:at[1]], c.replace)+text[at[1]:], 0o600)
		where := fmt.Sprintf("%s:%d: ", path, 1+strings.Count(text[:at[0]], "\n"))
		_, checked := check.File(path)
		_, started := check.Start(path, c.kind)
		for _, err := range []error{checked, started} {
			if got := fmt.Sprint(err); !strings.HasPrefix(got, where) || !strings.Contains(got, c.words) {
				t.Errorf("%s gave %q, want %q and %q", c.replace, got, where, c.words)
			}
		}
	}
}

func TestOtherRefusals(t *testing.T) {
	text := files(t)[config.CloudletKind]
	_, open := check.File(save(t, text, 0o644))
	_, newer := check.File(save(t, strings.Replace(text, `"format": 3`, `"format": 4`, 1), 0o600))
	_, damaged := check.File(save(t, strings.Replace(text, `"H4sI`, `"H5sI`, 1), 0o600))
	_, mistaken := check.Start(save(t, text, 0o600), config.HubKind)
	for words, err := range map[string]error{"chmod 600": open, "upgrade crest": newer, "copy the settings file again": damaged, "crest cloudlet --config": mistaken} {
		if !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}

func TestAHubOfFormat1NeedsLeaveToServePlainHTTP(t *testing.T) {
	old := regexp.MustCompile(`"tls": {[^}]*},|"format": 2,`).ReplaceAllString(files(t)[config.HubKind], "")
	if _, err := check.Start(save(t, old, 0o600), config.HubKind); !strings.Contains(fmt.Sprint(err), "plain_http") {
		t.Errorf("got %v, want a refusal with the remedy", err)
	}
	if _, err := check.Start(save(t, strings.Replace(old, "{", `{"plain_http": true,`, 1), 0o600), config.HubKind); err != nil {
		t.Error(err)
	}
}

func TestWhatACloudletRefusesDoesNotPass(t *testing.T) {
	sound := files(t)[config.CloudletKind]
	for field, value := range map[string]string{"sms": `{}`, "neighbours": `{"listen": "8090"}`, "witness": `"state/witness"`} {
		var settings map[string]json.RawMessage
		must(0, json.Unmarshal([]byte(sound), &settings))
		settings["dir"], settings[field] = json.RawMessage(`"state"`), json.RawMessage(value)
		path := save(t, string(must(json.Marshal(settings))), 0o600)
		_, refusal := config.LoadCloudlet(path)
		if _, err := check.File(path); refusal == nil || !strings.Contains(fmt.Sprint(err), field) {
			t.Errorf("%s: the cloudlet says %v, and the check %v", field, refusal, err)
		}
	}
}
