package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/cloudlet/carrier"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/rules"
	"crest/internal/ops/client"
	"crest/internal/ops/importer"
	"crest/internal/photo"
	"crest/internal/step/feature"
)

const (
	// carriedAtOnce is about 3 KB on a link, once it is compressed.
	carriedAtOnce = 20 << 10
	// previewBytes fit the least budget.
	previewBytes = 8000
	// parcelsAtOnce stay well within a request.
	parcelsAtOnce = 100
	// mostReturned is for how many of the newest reports a return bundle has the decisions.
	mostReturned = 300_000
)

// LoadAt gives a bundle to a cloudlet, which is the one in o.To. That passes the decisions on once it has a link.
func (b *Bundle) LoadAt(ctx context.Context, o importer.Options) (c importer.Counts, _ error) {
	// The first request has no news, so a cloudlet of another cluster refuses even a bundle without any.
	for _, parcels := range append([]news{nil}, slices.Collect(slices.Chunk(b.news, parcelsAtOnce))...) {
		body, _ := json.Marshal(carrier.Delivery{Cluster: b.Cluster, News: parcels}) // It was read from JSON.
		if err := keepTrying(ctx, o.Patience, func() error { return put(ctx, o.To[0], carrier.NewsPath, body, new(struct{})) }); err != nil {
			return c, fmt.Errorf("cloudlet %s: %w", o.To[0].ID, err)
		}
	}
	reports, err := os.Open(filepath.Join(b.dir, reportsFile))
	if err != nil {
		return c, err
	}
	defer reports.Close()
	o.Folder = b.dir
	return Import(ctx, reports, o)
}

// LoadAtHub gives a bundle to the hubs, and returns the return bundle. The decisions are taken even if no cloudlet can take the reports.
func (b *Bundle) LoadAtHub(ctx context.Context, hub *client.Client) (total carrier.Tally, back *homeward.Signed[homeward.Question], _ error) {
	visit := homeward.Visit{Node: b.Node, News: b.news}
	needs, err := b.needs()
	if err != nil {
		return total, nil, err
	}
	err = b.eachLine(func(line *carrier.Line) error {
		visit.Reports = append(visit.Reports, call.KeyOf(line.Origin.ID))
		return nil
	})
	if visit.Reports = visit.Reports[max(len(visit.Reports)-mostReturned, 0):]; err == nil {
		back, err = hub.Visit(ctx, visit)
	}
	if err != nil {
		return total, nil, err
	}
	var lines []byte
	flush := func() error {
		tally, err := hub.Carry(ctx, lines)
		if lines = nil; err == nil {
			total = carrier.Tally{Carrier: cmp.Or(tally.Carrier, total.Carrier), Saved: total.Saved + tally.Saved, Repeated: total.Repeated + tally.Repeated}
		}
		return err
	}
	for turn := newPlea; turn >= allLapsed && err == nil; turn-- {
		err = b.eachLine(func(line *carrier.Line) error {
			if needs[senderOf(line)] != turn {
				return nil
			}
			// The carrier's link is thin. It gets a lapsed report only if that may show its sender's later one to be no news.
			if turn == allLapsed {
				total.Repeated++
				return nil
			}
			line.Photos = nil
			text, _ := json.Marshal(line) // It was read from JSON.
			if lines = append(append(lines, text...), '\n'); len(lines) >= carriedAtOnce {
				return flush()
			}
			return nil
		})
	}
	if err == nil {
		err = flush()
	}
	return total, back, err
}

// senderOf names a line's device, or else the line itself.
func senderOf(line *carrier.Line) string {
	if call.SenderKey(line.Reporter) == 0 {
		return line.Origin.ID.String()
	}
	return line.Reporter
}

// need says how much the calls need a device's lines. The highest go first.
type need int

const (
	// allLapsed is that of a sender whose plain reports have all counted and faded.
	allLapsed need = iota
	noCall
	mayFollowACall
	lapsedPlea
	newPlea
)

// needs gives each sender's highest.
func (b *Bundle) needs() (map[string]need, error) {
	needs, reader := map[string]need{}, feature.NewExtractor(rules.Default())
	return needs, b.eachLine(func(line *carrier.Line) error {
		needs[senderOf(line)] = max(needs[senderOf(line)], needOf(reader, line))
		return nil
	})
}

func needOf(reader *feature.Extractor, line *carrier.Line) need {
	f := reader.Extract(&line.Report, nil)
	mayBeAPlea := line.Danger || f.Danger || f.Unread || reader.MayBeForeign(line.Text)
	mayHelpACall := f.PleaChance > 0 || line.Contact != "" || slices.ContainsFunc(f.Phrases, func(p *feature.Phrase) bool { return p.Address })
	isAPlainTrouble := f.Kinds != 0 && !f.Guessed && f.Stance == feature.Happening && !line.IsCorrection() && !mayHelpACall
	switch {
	case mayBeAPlea && line.Lapsed:
		return lapsedPlea
	case mayBeAPlea:
		return newPlea
	case isAPlainTrouble && line.Lapsed:
		return allLapsed
	case isAPlainTrouble:
		return noCall
	}
	return mayFollowACall
}

// SendPreviews follows LoadAtHub, so that no call waits for a photo. It sends a preview of each photo to the reports' carrier, and counts them.
func (b *Bundle) SendPreviews(ctx context.Context, hub *client.Client) (sent int, _ error) {
	needs, err := b.needs()
	if err != nil {
		return 0, err
	}
	err = b.eachLine(func(line *carrier.Line) error {
		if line.Lapsed && needs[senderOf(line)] < lapsedPlea { // Neither a ranking nor a call shows its photos.
			return nil
		}
		names := line.Photos
		line.Photos = nil
		for _, name := range names {
			original, err := fs.ReadFile(os.DirFS(b.dir), name)
			if err != nil {
				return err
			}
			preview, err := photo.Make(ctx, original, previewBytes)
			if errors.Is(err, photo.ErrNotAnImage) || errors.Is(err, photo.ErrTooLarge) {
				continue // no cloudlet could show it either
			} else if err != nil {
				return err
			}
			line.Previews = map[int][]byte{slices.Index(line.Digests, sha256.Sum256(original)): preview.Data}
			text, _ := json.Marshal(line) // It was read from JSON.
			tally, err := hub.Carry(ctx, append(text, '\n'))
			if err != nil {
				return fmt.Errorf("some previews were not sent; load the bundle again: %w", err)
			} else if tally.Carrier != "" {
				sent++
			}
		}
		return nil
	})
	return sent, err
}

func (b *Bundle) eachLine(each func(*carrier.Line) error) error {
	file, err := os.Open(filepath.Join(b.dir, reportsFile))
	if err != nil {
		return err
	}
	defer file.Close()
	lines := linesOf(file)
	for lines.Scan() {
		line, err := carrier.ParseLine(lines.Bytes())
		if err == nil {
			err = each(line)
		}
		if err != nil {
			return err
		}
	}
	return lines.Err()
}

// Return gives a return bundle to its cloudlet.
func Return(ctx context.Context, back []byte, o importer.Options) (returned carrier.Returned, _ error) {
	err := keepTrying(ctx, o.Patience, func() error { return put(ctx, o.To[0], carrier.ReturnPath, back, &returned) })
	return returned, err
}
