package sms

import (
	"context"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // Twilio's signature is HMAC-SHA1.
	"encoding/base64"
	"encoding/xml"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"crest/internal/model/config"
)

type twilio config.SMS

func (t twilio) read(r *http.Request) (message, error) {
	if err := r.ParseForm(); err != nil {
		return message{}, err
	}
	signs := func(address string) bool {
		return hmac.Equal([]byte(t.signature(address, r.PostForm)), []byte(r.Header.Get("X-Twilio-Signature")))
	}
	if !slices.ContainsFunc(t.signedAddresses(), signs) {
		return message{}, errForged
	}
	return message{id: r.PostForm.Get("MessageSid"), from: r.PostForm.Get("From"), text: r.PostForm.Get("Body")}, nil
}

// signedAddresses gives the webhook's with and without its port, since Twilio signs either.
func (t twilio) signedAddresses() []string {
	u, _ := url.Parse(t.WebhookURL) // the settings were checked
	host, port := u.Hostname(), u.Port()
	if port == "" {
		port = map[string]string{"http": "80", "https": "443"}[u.Scheme]
	}
	return []string{u.Scheme + "://" + host + u.RequestURI(), u.Scheme + "://" + net.JoinHostPort(host, port) + u.RequestURI()}
}

func (t twilio) signature(address string, form url.Values) string {
	signed := hmac.New(sha1.New, []byte(t.Secret))
	signed.Write([]byte(address))
	for _, name := range slices.Sorted(maps.Keys(form)) {
		for _, value := range slices.Sorted(slices.Values(form[name])) {
			signed.Write([]byte(name + value))
		}
	}
	return base64.StdEncoding.EncodeToString(signed.Sum(nil))
}

func (twilio) reply(w http.ResponseWriter, text string) {
	w.Header().Set("Content-Type", "text/xml")
	_ = xml.NewEncoder(w).Encode(struct { // a gateway that has gone sends the message again
		XMLName xml.Name `xml:"Response"`
		Message string   `xml:",omitempty"`
	}{Message: text})
}

func (t twilio) request(ctx context.Context, to, text string) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, t.SendURL, strings.NewReader(url.Values{"From": {t.Number}, "To": {to}, "Body": {text}}.Encode()))
	if err == nil {
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		r.SetBasicAuth(t.Account, t.Secret)
	}
	return r, err
}
