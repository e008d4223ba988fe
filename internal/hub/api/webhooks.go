package api

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/model/health"
)

const mostWebhooks, mostURLBytes = 32, 2000

func (s *server) webhookTokens() []access.Token {
	return slices.DeleteFunc(slices.Clone(s.Ledger.Tokens()), func(t access.Token) bool { return t.Webhook == nil })
}

func (s *server) showWebhook(t access.Token) access.WebhookStatus {
	q := s.Ledger.Sending(t.Hash)
	shown := access.WebhookStatus{Holder: t.Holder, Created: t.Created, Waiting: len(q.Waiting), Delivered: q.Delivered, Expired: q.Expired, Failure: q.Failure}
	if to, err := url.Parse(t.Webhook.URL); err == nil {
		shown.URL = to.Redacted()
	}
	if len(q.Waiting) > 0 {
		shown.WaitingSince = q.Waiting[0].At
	}
	return shown
}

// webhookTroubles leaves out addresses and causes, since any reader sees a trouble.
func (s *server) webhookTroubles() (troubles []health.Trouble) {
	for _, t := range s.webhookTokens() {
		if t.Webhook.Exposes(t.Role) { // An earlier release has added it.
			troubles = append(troubles, health.WebhookInClear.At(s.Hub, fmt.Sprintf(
				"The webhook %q is sent no names, addresses or exact positions, since they would go unencrypted. Add it again with an https address, and remove this one.", t.Name)))
		}
		switch failure, isGone := s.Ledger.PushFailure(t.Hash); {
		case isGone:
			troubles = append(troubles, health.WebhookFailing.At(s.Hub, fmt.Sprintf(
				"The receiver of the webhook %q has answered 410 Gone, so it is sent nothing more. Remove the webhook, and add it again if it is still wanted.", t.Name)))
		case failure != "":
			troubles = append(troubles, health.WebhookFailing.At(s.Hub, fmt.Sprintf(
				"The receiver of the webhook %q fails, so it may not know of grave scenes. `crest webhook list` says why.", t.Name)))
		}
	}
	return troubles
}

func (s *server) getWebhooks(w http.ResponseWriter, _ *http.Request) error {
	all := []access.WebhookStatus{}
	for _, t := range s.webhookTokens() {
		all = append(all, s.showWebhook(t))
	}
	return writeJSON(w, http.StatusOK, map[string][]access.WebhookStatus{"webhooks": all})
}

func (s *server) addWebhook(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		access.Holder
		URL string `json:"url"`
		decision
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	to, err := url.Parse(asked.URL)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Hostname() == "" || len(asked.URL) > mostURLBytes {
		return fail(http.StatusBadRequest, "a webhook needs an http or https address of at most %d bytes, such as https://dispatch.example/crest", mostURLBytes)
	}
	asked.Role, asked.Name = cmp.Or(asked.Role, access.Feed), cmp.Or(asked.Name, "webhook "+to.Host[:min(len(to.Host), 50)])
	isSentTheSame := func(t access.Token) bool {
		return t.Webhook.URL == asked.URL && (asked.Districts.All() || slices.ContainsFunc(asked.Districts, t.Districts.Cover))
	}
	switch {
	case !asked.Role.IsFeed():
		return fail(http.StatusBadRequest, "a webhook's role is feed, or exact-feed for exact positions and personal details")
	case access.Webhook{URL: asked.URL}.Exposes(asked.Role):
		return fail(http.StatusBadRequest, "an exact webhook would send callers' names, numbers and addresses to %s unencrypted; give an https address, "+
			"or that of a tunnel on each hub's own machine, such as http://127.0.0.1:8080", to.Host)
	case asked.Districts != nil && asked.Districts.All():
		return fail(http.StatusBadRequest, `leave "districts" out for the whole region`)
	case len(s.webhookTokens()) >= mostWebhooks:
		return fail(http.StatusConflict, "there are %d webhooks, which is the most; remove one", mostWebhooks)
	case slices.ContainsFunc(s.webhookTokens(), isSentTheSame):
		return fail(http.StatusConflict, "a webhook already sends these pushes to that address, which would get each twice; remove it first")
	case slices.ContainsFunc(s.webhookTokens(), func(t access.Token) bool { return strings.EqualFold(t.Name, asked.Name) }):
		return fail(http.StatusConflict, "there is a webhook named %q; remove it, or give this one another with --name", asked.Name)
	}
	if err := s.checkDistricts(asked.Districts...); err != nil {
		return err
	}
	t := access.Token{Holder: asked.Holder, Hash: access.Hash(rand.Text()), Created: new(s.act(r, asked.By, asked.Note))}
	t.Webhook = &access.Webhook{URL: asked.URL, Secret: make([]byte, 32)}
	rand.Read(t.Webhook.Secret)
	if err := s.ledgerFor(r).AddWebhook(t); err != nil {
		return err
	}
	shown := s.showWebhook(t)
	shown.Secret = "whsec_" + base64.StdEncoding.EncodeToString(t.Webhook.Secret)
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusCreated, shown)
}

func (s *server) removeWebhook(w http.ResponseWriter, r *http.Request) error {
	if err := s.awaitLeader(r.Context()); err != nil {
		return err
	}
	if !slices.ContainsFunc(s.webhookTokens(), func(t access.Token) bool { return strings.EqualFold(t.Name, r.PathValue("name")) }) {
		return fail(http.StatusNotFound, "there is no webhook named %q; `crest webhook list` shows them", r.PathValue("name"))
	}
	return s.revokeToken(w, r)
}
