package calls

import (
	"slices"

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
	t.follow((*call.Standing)(plain.Standing), (*call.Names)(plain.Names), func(news *call.News) {
		isNoCaller := func(c call.Caller) bool { return c.Doubt || c.Former } // An earlier release would take it for one.
		news.Found, news.Late = slices.DeleteFunc(news.Found, isNoCaller), slices.DeleteFunc(news.Late, isNoCaller)
		stream.Note(lifeline.Pack((*lifeline.News)(news)))
	})
	if plain.NoBatch {
		return nil
	}
	var confirmation any = plain.Number
	if t.teller != nil {
		confirmation = lifeline.News{Confirmed: plain.Number}
	}
	plain.Batch.Plain = true
	plain.Batch.Stamp(t.now())
	t.offer(&plain.Batch, func() {
		if plain.Confirm {
			stream.Note(lifeline.Pack(confirmation))
		}
	})
	return nil
}

// readPlain passes a batch through this release's own codec, so that it holds nothing which that would refuse.
func readPlain(data []byte) (plain lifeline.Calls, _ error) {
	if lifeline.Unpack(data, &plain) != nil || len(plain.Waited) != len(plain.Batch.Calls) || !canEncode(plain.Names) {
		return plain, wire.ErrMalformed
	}
	for i := range plain.Batch.Calls {
		c := &plain.Batch.Calls[i]
		if c.Waited = plain.Waited[i]; c.Says > call.FollowUp { // In doubt it is a plea.
			c.Says = call.Danger
		}
	}
	f, err := new(call.Codec).Decode(new(call.Codec).Encode(&call.Frame{Batch: &plain.Batch, Names: (*call.Names)(plain.Names)}))
	if err != nil {
		return plain, wire.ErrMalformed
	}
	plain.Batch, plain.Names = *f.Batch, (*lifeline.Names)(f.Names)
	return plain, nil
}

func canEncode(n *lifeline.Names) bool {
	const writerBits = 32
	if n == nil {
		return true
	}
	hasLength := n.Bits >= call.LeastBits && n.Bits <= writerBits && len(n.Writers) > 0
	return hasLength && slices.IsSorted(n.Writers) && slices.Max(n.Writers)>>n.Bits == 0
}
