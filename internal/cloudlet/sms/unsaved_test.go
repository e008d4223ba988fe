package sms

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/report"
)

const ordinaryText, pleaText = "The power is out", "My baby is not breathing"

// fullLog takes only the plea, until it has room.
type fullLog struct {
	*store.Store
	hasRoom atomic.Bool
}

func (l *fullLog) Save(ctx context.Context, r *report.Report, photos [][]byte) (uint64, bool, error) {
	if r.Text != pleaText && !l.hasRoom.Load() {
		return 0, false, store.ErrDiskFull
	}
	return l.Store.Save(ctx, r, photos)
}

// The test plays a bearerbox, which sends 100 texts ahead, and puts one that is handed back behind the others.
func TestNoTextThatCannotBeSavedHoldsUpTheBearerbox(t *testing.T) {
	const ahead, ordinary = 100, 130
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, log := newDesk(t, config.Kannel)
	full := &fullLog{Store: log}
	d := New(config.SMS{Gateway: config.Kannel, Secret: secret, Bearerbox: listener.Addr().String()}, full, builtIn, noAnswers)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { d.serveBox(t.Context()) })
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
	var waiting []int
	for n := range ordinary + 1 {
		waiting = append(waiting, n)
	}
	for from, out := bufio.NewReader(conn), 0; len(waiting)+out > 0; {
		for ; out < ahead && len(waiting) > 0; out, waiting = out+1, waiting[1:] {
			fields := map[string]string{"id": strconv.Itoa(waiting[0]), "sender": fmt.Sprint("+1504555", 1000+waiting[0]), "msgdata": ordinaryText}
			if waiting[0] == ordinary {
				fields["msgdata"] = pleaText
			}
			_, _ = conn.Write(boxMessage{boxSMS, map[string]int32{"#sms_type": fromPhone}, fields}.encode()) // The next read fails too.
		}
		m, err := readBoxMessage(from)
		if err != nil {
			t.Fatalf("with %d texts saved: %v", log.Head(), err)
		} else if m.sort != boxAck {
			continue
		}
		n, _ := strconv.Atoi(m.strings["id"])
		if out--; m.numbers["#nack"] != ackTaken {
			waiting = append(waiting, n)
		} else if n == ordinary {
			full.hasRoom.Store(true)
		}
	}
	if first, _ := log.Get(1); first.Report.Text != pleaText || log.Head() != ordinary+1 {
		t.Errorf("of %d reports, the first is %q", log.Head(), first.Report.Text)
	}
}

func TestNoTextThatCannotBeSavedHoldsUpTwiliosLog(t *testing.T) {
	_, log := newDesk(t, config.Twilio)
	full, now := &fullLog{Store: log}, time.Now()
	d := New(config.SMS{Gateway: config.Twilio, Secret: secret}, full, builtIn, noAnswers)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		same := fmt.Sprintf(`"from": "+15045550142", "direction": "inbound", "date_sent": %q`, now.Format(time.RFC1123Z))
		fmt.Fprintf(w, `{"messages": [{"sid": "2", "body": %q, %s}, {"sid": "1", "body": %q, %[2]s}]}`, pleaText, same, ordinaryText)
	}))
	defer server.Close()
	gateway := twilio{SendURL: server.URL}
	if err := errors.Join(d.checkLog(t.Context(), gateway, now), d.checkLog(t.Context(), gateway, now.Add(time.Hour))); !errors.Is(err, store.ErrDiskFull) || log.Head() != 1 {
		t.Errorf("on a full disk, %d texts are saved: %v", log.Head(), err)
	}
	full.hasRoom.Store(true)
	if err := d.checkLog(t.Context(), gateway, now.Add(2*time.Hour)); err != nil || log.Head() != 2 {
		t.Errorf("with room, %d texts are saved: %v", log.Head(), err)
	}
}
