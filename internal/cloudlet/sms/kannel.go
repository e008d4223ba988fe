package sms

import (
	"context"
	"crypto/hmac"
	"io"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"crest/internal/model/config"
)

// ucs2 is Kannel's coding for a message that GSM's alphabet cannot hold.
const ucs2 = "2"

// kannel speaks to its smsbox, as deploy/kannel.conf sets that up.
type kannel config.SMS

func (k kannel) read(r *http.Request) (m message, err error) {
	query := r.URL.Query()
	if !hmac.Equal([]byte(query.Get("password")), []byte(k.Secret)) {
		return m, errForged
	}
	if m = (message{query.Get("id"), query.Get("from"), query.Get("text")}); query.Get("coding") == ucs2 {
		m.text, err = unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewDecoder().String(m.text)
	}
	return m, err
}

func (kannel) reply(w http.ResponseWriter, text string) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = io.WriteString(w, text) // a gateway that has gone sends the message again
}

func (k kannel) request(ctx context.Context, to, text string) (*http.Request, error) {
	query := url.Values{"username": {k.Account}, "password": {k.Secret}, "from": {k.Number}, "to": {to}, "text": {text}, "charset": {"UTF-8"}}
	if strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		query.Set("coding", ucs2)
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, k.SendURL, nil)
	if err == nil {
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery+"&"+query.Encode(), "&")
	}
	return r, err
}
