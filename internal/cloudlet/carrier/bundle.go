package carrier

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/store"
	"crest/internal/model/homeward"
	"crest/internal/model/rules"
)

// The addresses that take a bundle's decisions at a neighbour, and a return bundle at its own cloudlet.
const (
	NewsPath   = TransferPath + "/news"
	ReturnPath = TransferPath + "/return"
)

// MaxReturnBytes bounds a return bundle.
const MaxReturnBytes = 32 << 20

// Delivery is some of a bundle's news, for a neighbour to pass on. Only a hub knows the key that must have signed it.
type Delivery struct {
	Cluster string                              `json:"cluster"`
	News    []*homeward.Signed[[]homeward.Item] `json:"news"`
}

func (o Options) takeNews(w http.ResponseWriter, _ *http.Request, body []byte) {
	var d Delivery
	if err := json.Unmarshal(body, &d); err != nil || d.Cluster != o.Cluster {
		refuse(w, http.StatusBadRequest, fmt.Errorf("nothing was saved: this cloudlet is of the cluster %s, and the bundle is not", o.Cluster))
		return
	}
	var items []homeward.Item
	for _, signed := range d.News {
		if signed != nil {
			items = append(items, homeward.Item{Carried: signed})
		}
	}
	if err := o.Outbox.Put(items...); err != nil {
		refuse(w, http.StatusServiceUnavailable, err)
		return
	}
	serve.JSON(w, http.StatusOK, struct{}{})
}

// Returned counts what a return bundle has told its cloudlet.
type Returned struct {
	Decisions int `json:"decisions"`
	// Waiting counts the cloudlet's own decisions that the hubs still lack.
	Waiting int `json:"waiting"`
}

func (o Options) takeReturn(w http.ResponseWriter, _ *http.Request, body []byte) {
	var signed homeward.Signed[homeward.Question]
	if json.Unmarshal(body, &signed) != nil {
		refuse(w, http.StatusBadRequest, errors.New("it is no return bundle; have a hub make another"))
		return
	}
	reply, err := signed.Open(o.HubKeys()...)
	if err == nil && signed.Node != o.Log.Producer() {
		err = fmt.Errorf("it is for the cloudlet %s, and this is %s", signed.Node, o.Log.Producer())
	}
	if err != nil {
		refuse(w, http.StatusBadRequest, fmt.Errorf("nothing was saved: %w", err))
		return
	}
	if err := o.Outbox.Hear(reply); err != nil {
		refuse(w, http.StatusServiceUnavailable, err)
		return
	}
	serve.JSON(w, http.StatusOK, Returned{len(reply.Decisions), o.Outbox.WaitingDecisions()})
}

// Pack returns lines of an export as the question for dispatch.Carry.
func Pack(lines []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // That level exists, and a buffer takes every write.
	_, _ = w.Write(lines)
	_ = w.Close()
	return packed.Bytes()
}

// Carry returns the dispatch.Handler that saves the lines which a hub has got by hand. Its answer counts them as a Tally does.
func Carry(log *store.Store, r func() *rules.Rules, isGone func(context.Context, string) bool) func(context.Context, []byte) ([]byte, error) {
	denials := newDenials(log, r)
	return func(ctx context.Context, question []byte) ([]byte, error) {
		lines, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(question)), MaxTransferBytes))
		if err != nil {
			return nil, err
		}
		outcomes, err := saveLines(ctx, log, denials, isGone, lines)
		if err != nil {
			return nil, err
		}
		tally := Tally{Carrier: log.Producer()}
		for _, outcome := range outcomes {
			switch outcome.Status {
			case http.StatusCreated:
				tally.Saved++
			case http.StatusOK:
				tally.Repeated++
			default:
				return nil, errors.New(outcome.Error)
			}
		}
		return json.Marshal(tally)
	}
}

// Tally counts the lines that a hub has passed on to a carrier, and those that it had no need to.
type Tally struct {
	Carrier  string `json:"carrier,omitempty"`
	Saved    int    `json:"saved"`
	Repeated int    `json:"repeated"`
}
