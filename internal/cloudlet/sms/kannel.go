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
const ucs2 = 2

// kannel speaks HTTP to its smsbox, for settings without a "bearerbox".
type kannel config.SMS

func (k kannel) read(r *http.Request) (m message, err error) {
	query := r.URL.Query()
	if !k.isSecret(query.Get("password")) && !k.hasSecretAsTyped(r.URL.RawQuery) {
		return m, errForged
	}
	coding, _ := strconv.ParseInt(query.Get("coding"), 10, 64) // Either may be absent.
	seconds, _ := strconv.ParseInt(query.Get("time"), 10, 64)
	return kannelMessage(query.Get("id"), query.Get("from"), query.Get("text"), coding, seconds), nil
}

// kannelMessage takes a time that serves only to order one sender's texts. From a modem west of Greenwich, Kannel gives it a day or more too early.
func kannelMessage(id, from, data string, coding, unixSeconds int64) message {
	m := message{id: id, from: from, text: data}
	if unixSeconds > 0 && unixSeconds < math.MaxUint32 {
		m.sent = time.Unix(unixSeconds, 0)
	}
	if coding == ucs2 {
		m.text, _ = unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewDecoder().String(data) // It replaces what it cannot read.
	}
	return m
}

// kannelCoding returns a text as a bearerbox takes it.
func kannelCoding(text string) (data string, coding int32) {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return text, 0
	}
	data, _ = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(text) // It replaces what it cannot write.
	return data, ucs2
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
	if _, coding := kannelCoding(text); coding == ucs2 {
		query.Set("coding", strconv.Itoa(ucs2))
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, k.SendURL, nil)
	if err == nil {
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery+"&"+query.Encode(), "&")
	}
	return r, err
}
