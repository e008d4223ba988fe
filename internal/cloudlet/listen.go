package cloudlet

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/serve"
	"crest/internal/model/config"
)

// listen serves plain HTTP, which a phone's sign-in page needs, and HTTPS too if that is set.
func listen(ctx context.Context, cfg *config.Cloudlet, handler http.Handler) error {
	group, ctx := errgroup.WithContext(ctx)
	if secure := cfg.HTTPS; secure != nil {
		certificate, err := tls.LoadX509KeyPair(secure.Cert, secure.Key)
		if err != nil {
			return fmt.Errorf(`read the certificate for "https": %w`, err)
		}
		group.Go(func() error { return serve.TLS(ctx, secure.Listen, &certificate, handler) })
	}
	group.Go(func() error { return serve.HTTP(ctx, cfg.HTTP, handler) })
	return group.Wait()
}
