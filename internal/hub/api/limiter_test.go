package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"crest/internal/hub/access"
)

type noTokens struct{}

func (noTokens) Token(string) (access.Token, bool) { return access.Token{}, false }

func TestOneTokensRequestsDelayNoOthersAndEndWithTheirReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{Options: Options{Tokens: access.NewKeyring("secret", noTokens{})}, turns: newLimiter()}
		s.sharing.waiting = map[readerKey]*sharedReply{}
		var begun, served atomic.Int64
		finish := make(chan struct{})
		handle := s.limited(func(r *http.Request) (any, error) {
			if holderOf(r).Name == "kiosk" {
				begun.Add(1)
				<-finish
			}
			return "a reply", nil
		})
		ask := func(ctx context.Context, name, path string) {
			r := httptest.NewRequestWithContext(context.WithValue(ctx, holderKey{}, access.Holder{Name: name}), http.MethodGet, path, nil)
			if r.Header.Set("Authorization", "Bearer secret"); handle(httptest.NewRecorder(), r) == nil && name != "kiosk" {
				served.Add(1)
			}
		}
		connected, leave := context.WithCancel(t.Context())
		for n := range 1000 {
			go ask(connected, "kiosk", fmt.Sprint("/", n))
		}
		synctest.Wait()
		for range 100 {
			go ask(t.Context(), "ops", "/calls")
		}
		for range cap(s.turns) {
			synctest.Wait()
			finish <- struct{}{}
		}
		if synctest.Wait(); served.Load() != 100 {
			t.Errorf("%d of the other token's requests were served", served.Load())
		}
		leave()
		synctest.Wait()
		close(finish)
		if synctest.Wait(); begun.Load() > 2*int64(cap(s.turns)) || len(s.sharing.waiting) > 0 {
			t.Errorf("%d replies were made, and %d are awaited", begun.Load(), len(s.sharing.waiting))
		}
	})
}
