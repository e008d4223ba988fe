package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"crest/internal/lab/bench/kernel"
	"crest/internal/model/ranking"
	"crest/internal/ops/rehearsal"
)

// recordSuffix ends the name of a host's record, which is gzipped JSON.
const recordSuffix = ".record.gz"

// hostRecord is what one machine observed.
type hostRecord struct {
	Node string
	// Plan is the same in all records of a run.
	Plan Plan
	// Address is where its packets came from, and Sent holds their IP bytes by
	// destination and Unix second.
	Address  netip.Addr
	Sent     map[netip.Addr]map[int64]int64
	Failures []string
	// Overflow is that of the machine's emulated lines. Only one of its records has it.
	Overflow overflow `json:",omitzero"`

	Cloudlet *cloudletRecord `json:",omitempty"`
	Hub      *hubRecord      `json:",omitempty"`

	// folder is where it was read. Records in one folder are taken to be of one machine.
	folder string
}

// cloudletRecord holds no report, since the workload does. Its columns follow the
// cloudlet's share of the workload, and are small numbers that compress well.
type cloudletRecord struct {
	// Share is a hash of the reports that were due.
	Share uint64
	// Shift is each report's seq, less its number in the share, counted from 1.
	// LagMs runs from due to sent, rounded down, and WaitMs from then to the
	// answer, rounded up. It is 0 if there was none.
	Shift, LagMs, WaitMs []int64
	// These are by index in the columns. Photos are numbers in the pool.
	Photos   map[int][]int
	Refusals map[int]string
	// Down lists the times when the machine itself was off, or not yet on.
	Down []rehearsal.Outage
	// Offered holds the IP bytes of an emulated link, by direction and Unix second.
	Offered [2]map[int64]int64 `json:",omitzero"`
	// Passages are that link's packets around the cuts. Only some cloudlets have an Activity.
	Passages []passage  `json:",omitempty"`
	Activity []activity `json:",omitempty"`
}

// hubRecord is what a client beside one hub saw.
type hubRecord struct {
	Epochs   []*epochRecord
	Previews map[string]preview
	Usage    hubUsage
	// Failed lists the epochs at whose end this hub led, and was made to fail.
	Failed   []int64
	Activity []activity
	// Calls has what its board showed of each timed call.
	Calls map[string]shownCall
	// Steps and Changes are the API's answers at ReadAt, and Served is each step's ranking. A lost hub has none.
	ReadAt         time.Time
	Steps, Changes json.RawMessage
	Served         []*ranking.Ranking
}

// answer is what became of one report of a share.
type answer struct {
	Index         int
	Seq           uint64
	LagMs, WaitMs int64
	Photos        []int  `json:",omitempty"`
	Refusal       string `json:",omitempty"`
}

func newAnswer(index int, d *rehearsal.Delivery) *answer {
	lag := max(d.Sent.Sub(d.Due), 0).Truncate(time.Millisecond)
	a := &answer{
		Index: index, Seq: d.Seq, Refusal: d.Refusal,
		LagMs: lag.Milliseconds(), WaitMs: max(d.Answered.Sub(d.Due)-lag, 0).Milliseconds() + 1,
	}
	for _, photo := range d.Photos {
		a.Photos = append(a.Photos, photo.Number)
	}
	return a
}

func (c *cloudletRecord) add(a *answer) {
	c.Shift[a.Index], c.LagMs[a.Index], c.WaitMs[a.Index] = int64(a.Seq)-int64(a.Index+1), a.LagMs, a.WaitMs
	if a.Photos != nil {
		c.Photos[a.Index] = a.Photos
	}
	if a.Refusal != "" {
		c.Refusals[a.Index] = a.Refusal
	}
}

// fill adds the answer to a report, and reports whether there was one.
func (c *cloudletRecord) fill(index int, d *rehearsal.Delivery) bool {
	if index >= min(len(c.Shift), len(c.LagMs), len(c.WaitMs)) || c.WaitMs[index] == 0 {
		return false
	}
	d.Seq, d.Refusal = uint64(c.Shift[index]+int64(index+1)), c.Refusals[index]
	d.Sent = d.Due.Add(time.Duration(c.LagMs[index]) * time.Millisecond)
	d.Answered = d.Sent.Add(time.Duration(c.WaitMs[index]) * time.Millisecond)
	for _, number := range c.Photos[index] {
		d.Photos = append(d.Photos, rehearsal.Photo{Number: number})
	}
	return true
}

func (h *hostRecord) count(at time.Time, p kernel.Packet) {
	if h.Sent[p.To] == nil {
		h.Sent[p.To] = map[int64]int64{}
	}
	h.Address = p.From
	h.Sent[p.To][at.Unix()] += p.Bytes
}

// write leaves either the whole record or none.
func (h *hostRecord) write(path string) error {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(zip).Encode(h), zip.Close(), os.WriteFile(path+".part", packed.Bytes(), 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".part", path)
}

func readHostRecord(path string) (*hostRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := hostRecord{folder: filepath.Dir(path)}
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zip).Decode(&h)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; copy it from its machine again", path, err)
	}
	return &h, nil
}
