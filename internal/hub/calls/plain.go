package calls

import (
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

// takePlain is take for a cloudlet of another dialect.
func (t *taker) takePlain(stream dispatch.Subscription, data []byte) error {
	t.taking.Lock()
	defer t.taking.Unlock()
	plain, err := readPlain(data)
	if err != nil || t.ended {
		return err
	}
	plain.Batch.Stamp(t.now())
	committed := make(chan struct{})
	o := offered{call.Delivery{Producer: t.cloudlet, Batch: plain.Batch}, time.Now(), func() {
		if close(committed); plain.Confirm {
			stream.Note(lifeline.Pack(plain.Number))
		}
	}}
	t.committed = committed
	t.note(func() { t.batches = append(t.batches, o) })
	return nil
}

// readPlain passes a batch through this release's own codec, so that it holds nothing which that would refuse.
func readPlain(data []byte) (plain lifeline.Calls, _ error) {
	if lifeline.Unpack(data, &plain) != nil || len(plain.Waited) != len(plain.Batch.Calls) {
		return plain, wire.ErrMalformed
	}
	for i := range plain.Batch.Calls {
		c := &plain.Batch.Calls[i]
		if c.Waited = plain.Waited[i]; c.Says > call.FollowUp { // In doubt it is a plea.
			c.Says = call.Danger
		}
	}
	f, err := new(call.Codec).Decode(new(call.Codec).Encode(&call.Frame{Batch: &plain.Batch}))
	if err != nil {
		return plain, wire.ErrMalformed
	}
	plain.Batch = *f.Batch
	return plain, nil
}
