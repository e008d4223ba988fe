package test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/base/authority"
	"crest/internal/base/ports"
	"crest/internal/model/report"
)

func TestACloudletTakesReportsOverTLSToo(t *testing.T) {
	t.Parallel()
	r := lay(t, 1, "--epoch", "1s", "--window", "all")
	issuer, err := authority.New()
	r.must(err)
	chain, key, err := issuer.Issue("127.0.0.1")
	r.must(err)
	free, err := ports.Free(1)
	r.must(err)

	folder := filepath.Join(r.Dir, "config", "cloudlets")
	settings, err := os.ReadFile(filepath.Join(folder, "p0.json"))
	r.must(err)
	https := fmt.Appendf(nil, `{"https": {"listen": %q, "cert": "form.crt", "key": "form.key"},`, free[0])
	for name, content := range map[string][]byte{"p0.json": bytes.Replace(settings, []byte("{"), https, 1), "form.crt": chain, "form.key": key} {
		r.must(os.WriteFile(filepath.Join(folder, name), content, 0o600))
	}
	r.up()
	r.send(0, &report.Report{Text: "house on fire", Place: "29.1712, -90.4931"})

	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(issuer.PEM())
	phone := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: true}}
	home := "https://" + free[0]
	if form := r.text(phone.Get(home)); !strings.Contains(form, "What happened?") {
		t.Errorf("the form is %s", form)
	}
	r.text(phone.Post(home+"/v1/reports", "", strings.NewReader(`{"text": "house on fire", "place": "29.1712, -90.4931"}`)))
	r.awaitScores("fire 2")
}
