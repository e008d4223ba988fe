package sms

import (
	"context"
	"crypto/hmac"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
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
	if !k.isSecret(query.Get("password")) && !k.hasSecretAsTyped(r.URL.RawQuery) {
		return m, errForged
	}
	m = message{id: query.Get("id"), from: query.Get("from"), text: query.Get("text")}
	if seconds, _ := strconv.ParseUint(query.Get("time"), 10, 64); seconds > 0 && seconds <= math.MaxUint32 {
		m.sent = time.Unix(int64(seconds), 0)
	}
	if query.Get("coding") == ucs2 {
		m.text, err = unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewDecoder().String(m.text)
	}
	return m, err
}

func (k kannel) isSecret(password string) bool { return hmac.Equal([]byte(password), []byte(k.Secret)) }

// hasSecretAsTyped allows for Kannel, which does not escape the literal parts of its get-url.
func (k kannel) hasSecretAsTyped(query string) bool {
	_, rest, _ := strings.Cut("&"+query+"&", "&password=")
	return len(rest) > len(k.Secret) && k.isSecret(rest[:len(k.Secret)]) && rest[len(k.Secret)] == '&'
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
