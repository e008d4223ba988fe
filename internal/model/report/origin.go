package report

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/wire"
)

// OriginID names a report for ever, in whichever log it is and under whatever seq.
// As text it is "PRODUCER:BOOT:COUNTER", such as "p017:5d41402abc4b2a76:4182".
type OriginID struct {
	// Producer is the cloudlet that saved the report first.
	Producer string
	// Boot is the random number that the cloudlet drew when it last opened its log.
	Boot uint64
	// Counter is at least 1, and rises by one with each report. A new boot goes on from the highest in its log.
	Counter uint64
}

// IsZero reports whether id names no report.
func (id OriginID) IsZero() bool { return id.Counter == 0 }

// UpgradedBoot is set in the Boot of a report that was saved before there were origins, and in no other.
const UpgradedBoot = 1 << 63

// Upgraded reports whether the report got its origin in an upgrade. Its Counter is then the
// seq that it had, and its Boot the identity of its log with UpgradedBoot set.
func (id OriginID) Upgraded() bool { return id.Boot&UpgradedBoot != 0 }

// NamesNoLog reports whether the report came in an export from before there were origins. Its first cloudlet may have it under another.
func (id OriginID) NamesNoLog() bool { return id.Boot == UpgradedBoot }

// Compare orders identities. It is the order of saving among the reports of one cloudlet whose log never forked.
func (id OriginID) Compare(other OriginID) int {
	return cmp.Or(cmp.Compare(id.Producer, other.Producer), cmp.Compare(id.Counter, other.Counter), cmp.Compare(id.Boot, other.Boot))
}

func (id OriginID) String() string {
	if id.IsZero() {
		return ""
	}
	return fmt.Sprintf("%s:%016x:%d", id.Producer, id.Boot, id.Counter)
}

// ParseOriginID reads what String writes.
func ParseOriginID(text string) (OriginID, error) {
	if text == "" {
		return OriginID{}, nil
	}
	var id OriginID
	if parts := strings.Split(text, ":"); len(parts) >= 3 {
		// A number that does not parse fails the comparison below.
		id.Producer = strings.Join(parts[:len(parts)-2], ":")
		id.Boot, _ = strconv.ParseUint(parts[len(parts)-2], 16, 64)
		id.Counter, _ = strconv.ParseUint(parts[len(parts)-1], 10, 63)
	}
	if id.String() != text {
		return OriginID{}, fmt.Errorf(`%.80q is no origin; copy one from a receipt, such as "p017:5d41402abc4b2a76:4182"`, text)
	}
	return id, nil
}

// MarshalText implements encoding.TextMarshaler.
func (id OriginID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *OriginID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseOriginID(string(text))
	return err
}

// Write takes one byte for the zero identity, and else about 11 and the producer's name.
func (id OriginID) Write(w *wire.Writer) {
	if w.Uint(id.Counter); !id.IsZero() {
		w.Text(id.Producer)
		w.Fixed64(id.Boot)
	}
}

// ReadOriginID reads what OriginID.Write wrote.
func ReadOriginID(in *wire.Reader) (id OriginID) {
	if id.Counter = in.Uint(); !id.IsZero() {
		id.Producer, id.Boot = in.Text(), in.Fixed64()
	}
	return id
}

// Origin is where and when a report was first saved. It sets the order of reports, and what a
// closing covers. It never sets an epoch or an age: those go by the log that counts the report.
type Origin struct {
	ID OriginID `json:"id"`
	// Site is where the cloudlet stood, or nil if it did not know.
	Site *Site `json:"site,omitempty"`
	// The report came between Earliest and Latest, by the hubs' clock. They are equal if the cloudlet
	// knew that clock, and zero where there is no bound. Latest is filled in once a hub has been heard.
	Earliest time.Time `json:"earliest,omitzero"`
	Latest   time.Time `json:"latest,omitzero"`
}

// IsZero reports whether the report has not been saved yet.
func (o Origin) IsZero() bool { return o.ID.IsZero() }

// Compare is the definite order of reports, the oldest first: by Latest, and then by
// identity. Those without a Latest come last.
func (o Origin) Compare(other Origin) int {
	byTime := o.Latest.Compare(other.Latest)
	if o.Latest.IsZero() != other.Latest.IsZero() {
		byTime = -byTime
	}
	return cmp.Or(byTime, o.ID.Compare(other.ID))
}

// SurelyBefore reports whether o is known to have come before other. Of two reports, neither may be.
func (o Origin) SurelyBefore(other Origin) bool {
	if o.ID.Producer == other.ID.Producer && o.ID.Boot == other.ID.Boot {
		return o.ID.Counter < other.ID.Counter
	}
	return o.CameBefore(other.Earliest)
}

// CameBefore reports whether the report is known to have come before a moment.
func (o Origin) CameBefore(t time.Time) bool { return !o.Latest.IsZero() && o.Latest.Before(t) }

// Write writes the identity, and for any but the zero origin the site and the times.
func (o Origin) Write(w *wire.Writer) {
	if o.ID.Write(w); o.IsZero() {
		return
	}
	if w.Bool(o.Site != nil); o.Site != nil {
		w.Int(int64(o.Site.Lat))
		w.Int(int64(o.Site.Lon))
	}
	for _, t := range []time.Time{o.Earliest, o.Latest} {
		if w.Bool(!t.IsZero()); !t.IsZero() {
			w.Int(t.UnixNano())
		}
	}
}

// ReadOrigin reads what Origin.Write wrote.
func ReadOrigin(in *wire.Reader) (o Origin) {
	if o.ID = ReadOriginID(in); o.IsZero() {
		return o
	}
	if in.Bool() {
		o.Site = &Site{Lat: int32(in.Int()), Lon: int32(in.Int())}
	}
	for _, t := range []*time.Time{&o.Earliest, &o.Latest} {
		if in.Bool() {
			*t = time.Unix(0, in.Int()).UTC()
		}
	}
	return o
}
