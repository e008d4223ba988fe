package lan

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"crest/internal/base/authority"
	"crest/internal/base/durable"
	"crest/internal/base/serve"
)

// certificateFile, in a cloudlet's folder, has the certificate that it has made for itself, and its key.
const certificateFile = "staff.pem"

// OwnCertificate returns the certificate in dir, and makes one if that is missing or damaged.
func OwnCertificate(dir string) (*tls.Certificate, error) {
	path := filepath.Join(dir, certificateFile)
	text, _ := os.ReadFile(path)
	if kept, err := tls.X509KeyPair(text, text); err == nil {
		return &kept, nil
	}
	signer, err := authority.New()
	if err != nil {
		return nil, err
	}
	chain, key, err := signer.Issue("cloudlet.invalid")
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(path, slices.Concat(chain, key)); err != nil {
		slog.Warn("cannot keep the staff page's certificate, so the next start makes another", "error", err)
	}
	made, err := tls.X509KeyPair(chain, key)
	return &made, err
}

// Fingerprint is what a browser shows of a certificate.
func Fingerprint(c *tls.Certificate) string {
	return fmt.Sprintf("%x", sha256.Sum256(c.Certificate[0]))
}

// FromThisMachine is true of a request over loopback that shows no sign of a proxy.
func FromThisMachine(r *http.Request) bool {
	signs := []string{"X-Forwarded-For", "X-Real-Ip", "Forwarded", "Via"}
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // No address is no loopback.
	relayed := slices.ContainsFunc(signs, func(name string) bool { return r.Header[name] != nil }) || !r.ProtoAtLeast(1, 1)
	return remote.Addr().Unmap().IsLoopback() && !relayed
}

// Private passes on only the requests that nobody on the Wi-Fi can read. It sends a browser to the same address under TLS.
func Private(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := r.Host
		if !strings.Contains(host[strings.LastIndex(host, "]")+1:], ":") {
			host += ":80"
		}
		switch secure := "https://" + host + r.URL.Path; {
		case r.TLS != nil || FromThisMachine(r):
			next.ServeHTTP(w, r)
		case strings.Contains(r.URL.Path, "/v1/"):
			serve.JSON(w, http.StatusForbidden, map[string]string{"error": "anyone on this network could read that, and the token too; ask " + secure})
		default:
			http.Redirect(w, r, secure, http.StatusTemporaryRedirect)
		}
	})
}
