package sms

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

const secret = "0123456789abcdef"

var builtIn = sync.OnceValue(rules.Default)

func newDesk(t testing.TB, gateway string) (*Desk, *store.Store) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return New(config.SMS{Gateway: gateway, Secret: secret, WebhookURL: "https://sms.example.org/v1/sms"}, log, builtIn, noAnswers), log
}

func noAnswers(uint64) ([]call.Reply, uint64, <-chan struct{}) { return nil, 0, nil }

func fromKannel(d *Desk, query string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, Path, nil), httptest.NewRecorder()
	r.URL.RawQuery = query
	d.ServeHTTP(w, r)
	return w
}

func TestWhatIsSavedAndWhatIsRepliedTo(t *testing.T) {
	d, log := newDesk(t, config.Kannel)
	const ana = "password=" + secret + "&from=%2B15045550156"
	for _, c := range []struct {
		query  string
		status int
		reply  string
		saved  uint64
	}{
		{"password=wrong&from=%2B15045550156&id=1&text=fire", 403, "the signature", 0},
		{ana + "&text=fire", 400, "the message lacks", 0},
		{ana + "&id=0&text=+", 200, "No words", 0},
		{ana + "&id=1&text=no+power", 200, "Saved", 1},
		{ana + "&id=1&text=no+power", 200, "Saved", 1},
		{ana + "&id=2&text=I+am+driving", 200, "", 2},
		{ana + "&id=2&text=same+ID", 200, "", 3},
		{ana + "&id=2&text=same+ID", 200, "", 3},
		{ana + "&id=3&text=%ff%00", 200, "", 4},
		{"password=" + secret + "&from=BANK&id=4&text=offer", 200, "", 5},
	} {
		w := fromKannel(d, c.query)
		if got := w.Body.String(); w.Code != c.status || !strings.HasPrefix(got, c.reply) || c.reply == "" && got != "" || log.Head() != c.saved {
			t.Errorf("%s: %d %q, with %d saved", c.query, w.Code, got, log.Head())
		}
	}
	if log.Close(); fromKannel(d, ana+"&id=5&text=fire").Code != http.StatusServiceUnavailable {
		t.Error("a message that was not saved is not to be sent again")
	}
}

func TestOnlyTwiliosSignatureOpensTheWebhook(t *testing.T) {
	// The example in Twilio's documentation of signatures.
	example := url.Values{"CallSid": {"CA1234567890ABCDE"}, "Caller": {"+14158675309"}, "Digits": {"1234"}, "From": {"+14158675309"}, "To": {"+18005551212"}}
	if got := (twilio{Secret: "12345"}).signature("https://mycompany.com/myapp.php?foo=1&bar=2", example); got != "RSOYDt4T1cUTdK1PDd93/VVr8B8=" {
		t.Errorf("the example's signature is %s", got)
	}
	d, _ := newDesk(t, config.Twilio)
	form := url.Values{"MessageSid": {"SM1"}, "From": {"+15045550156"}, "Body": {"fire"}}
	for _, c := range []struct {
		address, more string
		status        int
	}{
		{"https://sms.example.org/v1/sms", "", 200}, {"https://sms.example.org:443/v1/sms", "", 200},
		{"https://other.example.org/v1/sms", "", 403}, {"https://sms.example.org/v1/sms", "&Body=out", 403},
	} {
		r, w := httptest.NewRequest(http.MethodPost, Path, strings.NewReader(form.Encode()+c.more)), httptest.NewRecorder()
		r.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "X-Twilio-Signature": {twilio{Secret: secret}.signature(c.address, form)}}
		if d.ServeHTTP(w, r); w.Code != c.status {
			t.Errorf("%+v: %d %s", c, w.Code, w.Body)
		}
	}
}

// A 503 has the gateway try for a week, so no message may bring one.
func FuzzKannelsQuery(f *testing.F) {
	d, _ := newDesk(f, config.Kannel)
	f.Add("id=1&from=2&coding=2&text=%D8%00%00")
	f.Add("id=%ff&from=%00&text=a")
	f.Fuzz(func(t *testing.T, query string) {
		if w := fromKannel(d, "password="+secret+"&"+query); w.Code >= http.StatusInternalServerError {
			t.Errorf("%d %s", w.Code, w.Body)
		}
	})
}

func TestInADrillEveryTextSaysSo(t *testing.T) {
	taken := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { taken <- r.URL.Query().Get("text") }))
	defer server.Close()
	d, log := newDesk(t, config.Kannel)
	drill := rules.Default()
	drill.Settings.Drill = true
	d.rules, d.gateway = func() *rules.Rules { return drill }, kannel{Secret: secret, SendURL: server.URL}
	d.WasTexted, d.NoteTexted = func(uint64) bool { return false }, func(uint64) error { return nil }
	receipt := fromKannel(d, "password="+secret+"&from=%2B15045550156&id=1&text=help").Body.String()
	plea, _ := log.Get(1)
	d.newTexter().textAll(t.Context(), []call.Reply{{To: []report.OriginID{plea.Report.Origin.ID}, Text: "A boat is coming", Key: 1}}, time.Now())
	for _, text := range []string{receipt, <-taken} {
		if !strings.HasPrefix(text, "EXERCISE") || len(text) > 160 {
			t.Errorf("a phone got %q", text)
		}
	}
}

func TestInADrillATextCanSayThatItIsReal(t *testing.T) {
	d, log := newDesk(t, config.Kannel)
	drill := rules.Default()
	drill.Settings.Drill = true
	d.rules = func() *rules.Rules { return drill }
	const ana = "password=" + secret + "&from=%2B15045550156"
	for _, c := range [][2]string{{"id=1&text=We+are+trapped+at+12+Elm+Street", "reply REAL"}, {"id=2&text=Real", "a REAL call"}, {"id=2&text=Real", "a REAL call"}, {"id=3&text=", "No words"}} {
		if reply := fromKannel(d, ana+"&"+c[0]).Body.String(); !strings.Contains(reply, c[1]) {
			t.Errorf("%s gets %q", c[0], reply)
		}
	}
	saved, _ := log.Get(2)
	if r := saved.Report; log.Head() != 2 || !r.Danger || !r.SaysNoDrill() || r.Corrects != 1 || !strings.Contains(r.Text, "12 Elm Street") {
		t.Errorf("of %d reports, the second is %+v", log.Head(), r)
	}
}
