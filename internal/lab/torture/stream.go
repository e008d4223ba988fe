package torture

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// follow holds the hub's event stream until ctx ends, and opens it again when it breaks.
func (r *reader) follow(ctx context.Context) {
	for sleep.For(ctx, poll) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.hub.URL+"/v1/rankings/stream", nil)
		if err != nil {
			return
		}
		request.Header = bearer(r.cluster.Token)
		if response, err := r.client.Do(request); err == nil {
			r.readStream(bufio.NewReader(response.Body), response.Header.Get(hubHeader))
			response.Body.Close()
		}
	}
}

// readStream records each ranking, and at each pulse but the first, the last one that it got.
// One that cannot be parsed has no epoch, to which the judge objects.
func (r *reader) readStream(stream *bufio.Reader, server string) {
	var event string
	var last history.Edition
	for opened := false; ; {
		line, err := stream.ReadString('\n')
		if err != nil {
			return
		}
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); {
		case field == "event":
			event = value
		case field != "data":
		case event == "ranking":
			var ranking history.Ranking
			_ = json.Unmarshal([]byte(value), &ranking)
			last = ranking.Edition
			at := time.Now()
			note(r.run, &r.record.Servers, history.Reading[string]{Hub: r.hub.ID, At: at, Value: server})
			note(r.run, &r.record.Streamed, history.Reading[history.Ranking]{Hub: r.hub.ID, At: at, Value: ranking})
		case opened:
			note(r.run, &r.record.Pulses, history.Reading[history.Edition]{Hub: r.hub.ID, At: time.Now(), Value: last})
		default:
			opened = true
		}
	}
}
