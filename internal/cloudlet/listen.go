package cloudlet

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/lan"
	"crest/internal/model/config"
)

// listen serves plain HTTP, which a phone's sign-in page needs, and TLS on the same port, which
// the staff's page needs. If "https" is set, its certificate serves there and on its own port.
func listen(ctx context.Context, cfg *config.Cloudlet, handler http.Handler) error {
	group, ctx := errgroup.WithContext(ctx)
	certificate, err := lan.OwnCertificate(cfg.Dir)
	if err != nil {
		return err
	}
	if secure := cfg.HTTPS; secure != nil {
		if *certificate, err = tls.LoadX509KeyPair(secure.Cert, secure.Key); err != nil {
			return fmt.Errorf(`read the certificate for "https": %w`, err)
		}
		group.Go(func() error { return serve.TLS(ctx, secure.Listen, certificate, handler) })
	}
	slog.Info("the staff's page is at /local/", "certificate_sha256", lan.Fingerprint(certificate))
	group.Go(func() error { return serve.Both(ctx, cfg.HTTP, lan.ServerTLS(certificate, cfg.Token), handler) })
	return group.Wait()
}
