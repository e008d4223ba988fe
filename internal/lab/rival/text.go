package rival

import (
	"bytes"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"crest/internal/base/wire"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// shipment is what one cloudlet sent, and what the hub made of it.
type shipment struct {
	// sent is by epoch.
	sent  []exchange
	votes []tally.Vote
}

// playText streams every report to the hub, which runs the centralized
// computation on what it has decompressed. Cuts are given to it for free.
func playText(t *trial) ([]script, error) {
	shipments, err := each(len(t.logs), func(i int) (shipment, error) { return t.ship(t.logs[i]) })
	if err != nil {
		return nil, err
	}
	var votes ballots
	for _, s := range shipments {
		votes = append(votes, s.votes)
	}
	fold, scripts := central.NewFold(votes, central.Under(t.Rules)), make([]script, len(t.epochs))
	for n, e := range t.epochs {
		outcome, err := fold.Next(e.step)
		if err == nil {
			err = e.checkRanking(outcome.Ranking, outcome.Districts)
		}
		if err != nil {
			return nil, err
		}
		var r round
		for _, s := range shipments {
			r = append(r, s.sent[n])
		}
		scripts[n].rounds = []round{r}
	}
	return scripts, nil
}

// TextBytes returns the payload of shipping the text, over all links and epochs.
func TextBytes(r *rules.Rules, f *fleet.Fleet, reports []workload.Line) (total int, _ error) {
	t := &trial{Options: Options{Rules: r, Fleet: f, Reports: reports}, settings: r.Settings, reader: tally.NewReader(r)}
	if err := t.fileReports(); err != nil {
		return 0, err
	}
	shipments, err := each(len(t.logs), func(i int) (shipment, error) { return t.ship(t.logs[i]) })
	for _, s := range shipments {
		for _, x := range s.sent {
			for _, reply := range x.replies {
				total += reply.bytes
			}
		}
	}
	return total, err
}

// flushes returns how long before an epoch's end each batch leaves. Halving the
// time that is left gives a few large batches, which compress well, and lets
// each cross any link that can keep up at all before the next one is due.
func flushes(epoch time.Duration) (ahead []time.Duration) {
	for left := epoch / 2; left > time.Second; left /= 2 {
		ahead = append(ahead, left)
	}
	return append(ahead, 0)
}

// ship sends a log as one zstd stream, so that each batch draws on all before it.
func (t *trial) ship(l *log) (s shipment, err error) {
	var stream bytes.Buffer
	compressor, err := zstd.NewWriter(&stream, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		return s, err
	}
	codec, sent, batches := newReportCodec(l.site), uint64(0), 0
	for epoch, last := t.span(); epoch <= last; epoch++ {
		var x exchange
		for _, ahead := range flushes(t.settings.Epoch()) {
			cut := l.cutAt(t.settings.End(epoch).Add(-ahead))
			if cut == sent && ahead > 0 {
				continue
			}
			before := stream.Len()
			if err := writeBatch(compressor, codec.encode(l.lines[sent:cut])); err != nil {
				return s, err
			}
			x.replies, sent = append(x.replies, parcel{bytes: stream.Len() - before, ahead: ahead, urgent: ahead == 0}), cut
		}
		s.sent, batches = append(s.sent, x), batches+len(x.replies)
	}
	if err := compressor.Close(); err != nil {
		return s, err
	}
	s.votes, err = t.receive(l, &stream, batches)
	return s, err
}

// writeBatch gives each large column a block, and so an entropy table, of its own.
func writeBatch(compressor *zstd.Encoder, columns []wire.Writer) error {
	const worthABlock = 400
	for i, column := range columns {
		if _, err := compressor.Write(column); err != nil {
			return err
		}
		if len(column) >= worthABlock || i == len(columns)-1 {
			if err := compressor.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) receive(l *log, stream io.Reader, batches int) (votes []tally.Vote, err error) {
	decompressor, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	data, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, err
	}
	reports, err := newReportCodec(l.site).decode(data, batches)
	for i := range reports {
		votes = t.vote(votes, l, uint64(i+1), &reports[i])
	}
	return votes, err
}
