package report

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// MaxKeys is how many keys one Search may have.
const MaxKeys = 300_000

// Search is the body of POST /v1/reports/traces, by which an import learns what a cloudlet has of its file.
type Search struct {
	Keys []Key `json:"keys"`
}

// Key stands for a sender, an id, a row or its reading.
type Key uint64

func keyOf(parts ...string) Key {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return Key(binary.BigEndian.Uint64(sum[:]))
}

// RowPrefix starts the id that an import gives a row without one.
const RowPrefix = "row-"

// idStem matches the ids to which an import adds a count or a hash.
var idStem = regexp.MustCompile(`(?s)^(` + RowPrefix + `[0-9a-f]{24}).*$|^(.+)~[0-9a-f]{24}$`)

// importSuffix is what an import adds to an id that is taken, and to the reporter of an outdated row.
var importSuffix = regexp.MustCompile(`~[0-9a-f]{24}$`)

// BeforeImport returns an id or a reporter without an import's hash.
func BeforeImport(name string) string { return importSuffix.ReplaceAllString(name, "") }

// SenderKey is the key of a reporter, or else of an id, since a report without a reporter is its own.
func SenderKey(reporter, id string) Key {
	if reporter != "" {
		return keyOf("reporter", reporter)
	}
	return keyOf("id", idStem.ReplaceAllString(id, "$1$2"))
}

// IDKey is the key of an id that a row gave, whatever a spreadsheet or an import has made of it.
func IDKey(id string) Key { return keyOf("own id", Plain(BeforeImport(id))) }

// RowKey is the Report.Row of a file's row. It takes each filled cell with its column's name, in any order.
func RowKey(cells []string) Key { return keyOf(slices.Sorted(slices.Values(cells))...) | 1 }

// ReadingKey is the same for two reports that imports made of a row in one way.
func (r *Report) ReadingKey() Key {
	id := r.ID
	if strings.HasPrefix(id, RowPrefix) {
		id = idStem.ReplaceAllString(id, "$1$2")
	}
	return keyOf("reading", id, r.Time, string(r.Marks), fmt.Sprint(r.SayingKey()))
}

// SayingKey is the same for two reports in the same words, whatever their ids and however a spreadsheet has written their times.
func (r *Report) SayingKey() Key {
	pin := ""
	if r.Location != nil {
		pin = fmt.Sprintf("%.5f %.5f", r.Location.Lat, r.Location.Lon)
	}
	return keyOf("saying", r.Reporter, pin, Gist(r.Text), Gist(r.Place), Gist(r.Contact), Gist(strings.Join(r.Tags, ", ")),
		fmt.Sprint(r.Danger, r.Here, r.Withdraws, r.IsCorrection()))
}

// Trace is a line of the answer to a Search: a saved report that has one of the keys, or the answer's end.
type Trace struct {
	Key Key    `json:"key,omitempty"`
	Seq uint64 `json:"seq,omitempty"`
	// Report is set in place of Key for a report that may be a row of the file under another reading: its ReadingKey is not
	// among the keys, and its Row or its SayingKey is. One that lacks Marks is shown to an operator if an import gave it its id, or its IDKey is asked for.
	Report   *Report   `json:"report,omitempty"`
	Time     string    `json:"time,omitempty"`
	Received time.Time `json:"received,omitzero"`
	// Trouble marks a report that an all-clear of its sender's could end.
	Trouble bool `json:"trouble,omitempty"`
	// AllClear marks one that says that a trouble is over.
	AllClear bool `json:"all_clear,omitempty"`

	End *SearchEnd `json:"end,omitempty"`
}

// SearchEnd shows that an answer is whole.
type SearchEnd struct {
	// Senders is false if senders were left out, since the client is no operator.
	Senders bool `json:"senders"`
	// Withheld is true if an imported report was left out for the same reason.
	Withheld bool `json:"withheld,omitempty"`
	// Link is Linked, CutOff or NeverLinked.
	Link string `json:"link"`
}

// The states of a cloudlet's link. One that is retired gets no answer from the hubs, and so takes itself for cut off.
const (
	Linked      = "up"
	CutOff      = "down"
	NeverLinked = "never"
)
