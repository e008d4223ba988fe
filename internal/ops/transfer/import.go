package transfer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"time"

	"crest/internal/base/table"
	"crest/internal/cloudlet/carrier"
	"crest/internal/model/geo"
	"crest/internal/ops/importer"
)

const (
	maxLineBytes = carrier.MaxTransferBytes / 4
	// namedFaults is how many bad lines and photos are told one by one.
	namedFaults = 20
)

// originMember cannot match within a JSON string, where quotes are escaped.
var originMember = regexp.MustCompile(`[{,]\s*"crest_origin"\s*:`)

func textOf(file io.ReaderAt) io.Reader {
	return table.InUTF8(io.NewSectionReader(file, 0, math.MaxInt64))
}

func linesOf(file io.ReaderAt) *bufio.Scanner {
	lines := bufio.NewScanner(textOf(file))
	lines.Buffer(nil, maxLineBytes)
	return lines
}

func trimmed(line []byte) []byte { return bytes.Trim(line, "\uFEFF \t\r") }

// IsExport reports whether crest export wrote a file, by its start. That holds of an export which a tool has laid out
// otherwise, or whose first line is broken or a shell's: as any other JSON, it would lose its origins and count twice.
func IsExport(file io.ReaderAt) bool {
	start, _ := io.ReadAll(io.LimitReader(textOf(file), maxLineBytes)) // The import meets any error again.
	start = bytes.TrimLeft(start, "\uFEFF \t\r\n")
	text, _, _ := bytes.Cut(start, []byte("\n"))
	if isHeader := !bytes.ContainsAny(text, "{[ :"); !isHeader && originMember.Match(start) {
		return true
	}
	// An earlier release wrote no origins, and no field that this one lacks.
	var first carrier.Line
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	return strict.Decode(&first) == nil && first.Producer != "" && first.Seq != 0
}

// Import sends the lines of an export. It takes To, Folder, Patience and Log of the options. It
// saves every line that it can, and then returns an error if anything of the file was left behind.
func Import(ctx context.Context, file io.ReaderAt, o importer.Options) (importer.Counts, error) {
	t := &transfer{Options: o, noted: map[string]bool{}, revived: map[int]bool{}}
	for _, cloudlet := range o.To {
		if !cloudlet.Retired {
			t.batches = append(t.batches, &batch{to: cloudlet})
		}
	}
	if len(t.batches) == 0 {
		return t.counts, errors.New("the cluster has no cloudlets to send reports to")
	}
	lines := linesOf(file)
	for number := 1; lines.Scan(); number++ {
		if text := trimmed(lines.Bytes()); len(text) > 0 {
			t.counts.Rows++
			t.take(ctx, number, text)
		}
	}
	var failures []error
	if err := lines.Err(); err != nil {
		failures = append(failures, fmt.Errorf("the file cannot be read after %d reports: %w", t.counts.Rows, err))
	}
	for _, b := range t.batches {
		failures = append(failures, t.finish(ctx, b))
	}
	if t.faults > 0 {
		failures = append(failures, fmt.Errorf("%d lines or photos were left out; import the file again once they are mended", t.faults))
	}
	return t.counts, errors.Join(failures...)
}

// transfer is one run of Import.
type transfer struct {
	importer.Options
	batches []*batch
	counts  importer.Counts
	faults  int
	noted   map[string]bool
	// revived has the numbers of the lines that the user wants to count although they may have lapsed.
	revived map[int]bool
}

func (t *transfer) take(ctx context.Context, number int, text []byte) {
	line, err := carrier.ParseLine(text)
	if err != nil {
		t.counts.Bad++
		t.fault(number, err)
		return
	}
	if slices.Contains(t.Columns, "lapsed=") {
		line.Lapsed, line.LapsesAt = false, time.Time{}
		t.revived[number] = !line.CountedElsewhere
	}
	if line.Lapsed {
		t.note("some reports were counted at their own cloudlet and have left the window, so they are saved but do not count again; --column lapsed= has them count at a cloudlet that lacks them")
	}
	t.add(ctx, t.route(line), number, line)
}

// route chooses the cloudlet that exported a line, or else the one nearest to where the report was saved.
func (t *transfer) route(line *carrier.Line) *batch {
	best, least := t.batches[0], int64(math.MaxInt64)
	for _, b := range t.batches {
		if b.to.ID == line.Producer {
			return b
		}
		if b.to.Site == nil || line.Origin.Site == nil {
			continue
		}
		if distance := b.to.Site.DistanceSquared(geo.Point(*line.Origin.Site)); distance < least {
			best, least = b, distance
		}
	}
	return best
}

func (t *transfer) note(text string) {
	if !t.noted[text] {
		fmt.Fprintln(t.Log, "note:", text)
	}
	t.noted[text] = true
}

func (t *transfer) fault(number int, err error) {
	if t.faults++; t.faults <= namedFaults {
		fmt.Fprintf(t.Log, "line %d: %v\n", number, err)
	}
}
