package sms

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/config"
)

func TestThroughASignedWebhook(t *testing.T) {
	t.Parallel()
	converse(start(t, twilioWith(t)))
}

// twilioWith does what Twilio's documentation says. No test reaches Twilio itself.
func twilioWith(t *testing.T) func(cloudletURL string) gateway {
	const public = "https://sms.example.org/v1/sms"
	return func(cloudletURL string) gateway {
		texted := make(chan string, 9)
		api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if account, token, _ := r.BasicAuth(); account != "AC1" || token != secret || r.PostFormValue("From") != "+15045550100" {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			texted <- r.PostFormValue("To") + " " + r.PostFormValue("Body")
			w.WriteHeader(http.StatusCreated)
		}))
		t.Cleanup(api.Close)
		deliver := func(id, from, words string) (done bool) {
			signed := hmac.New(sha1.New, []byte(secret))
			signed.Write([]byte(public + "Body" + words + "From" + from + "MessageSid" + id))
			form := url.Values{"MessageSid": {id}, "From": {from}, "Body": {words}}.Encode()
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, cloudletURL+"/v1/sms", strings.NewReader(form)))
			request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "X-Twilio-Signature": {base64.StdEncoding.EncodeToString(signed.Sum(nil))}}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var reply struct{ Message string }
			if done = response.StatusCode == http.StatusOK && xml.NewDecoder(response.Body).Decode(&reply) == nil; reply.Message != "" {
				texted <- from + " " + reply.Message
			}
			return done
		}
		return gateway{
			settings: config.SMS{Gateway: config.Twilio, Secret: secret, Account: "AC1", Number: "+15045550100", SendURL: api.URL, WebhookURL: public + "#rc=5&rp=all"},
			texted:   texted,
			text: func(from, words string) {
				go func(id string) {
					for !deliver(id, from, words) && sleep.For(t.Context(), 200*time.Millisecond) {
					}
				}(rand.Text())
			},
		}
	}
}
