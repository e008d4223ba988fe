package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"crest/internal/model/config"
	"crest/internal/model/geo"
)

const (
	// MinBudgetBytes is the smallest budget that holds a handshake and a ranking.
	MinBudgetBytes = 12_000

	maxName            = 100
	defaultBudgetShare = 0.8
	maxKbps            = 100e6 // 100 Gbit/s, far from overflowing a budget
)

// An ID names files and appears in URLs, logs and CSV cells.
var safeID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Producer is one cloudlet and its link.
type Producer struct {
	ID string `json:"id"`
	// Name is what people call it, such as "Belle Chasse fire station". It need not be unique.
	Name string  `json:"name,omitempty"`
	Lat  float64 `json:"lat"`
	Lon  float64 `json:"lon"`
	Kbps float64 `json:"kbps"`
	// BudgetBytes limits the IP bytes of one epoch, each way. Zero means the default.
	BudgetBytes int64 `json:"budget_bytes,omitempty"`
	// DailyBytes limits those of any 24 hours, each way. Zero means no limit.
	DailyBytes int64 `json:"daily_bytes,omitempty"`

	// UplinkID names the Terminal that it shares, if any.
	UplinkID string `json:"uplink,omitempty"`

	// Post, if it is set, makes it the post of its mesh, at this UDP address on the mesh's own network.
	Post netip.AddrPort `json:"post,omitzero"`

	// Only the link emulator reads these. The round trip and loss are added to the terminal's.
	QueueBytes int     `json:"queue_bytes,omitempty"`
	RTTMs      float64 `json:"rtt_ms,omitempty"`
	Loss       float64 `json:"loss,omitempty"`
	ClockSkewS float64 `json:"clock_skew_s,omitempty"`
}

// Enrolment asks the hubs to take a cloudlet into the fleet, or to give it a new key.
type Enrolment struct {
	Producer
	PublicKey string `json:"public_key"`
	// Replace allows the key of a cloudlet in service to be replaced.
	Replace bool   `json:"replace,omitempty"`
	By      string `json:"by,omitempty"`
	Note    string `json:"note,omitempty"`
}

// Amendment asks the hubs to change a cloudlet that keeps its key. What is nil stays as it is.
type Amendment struct {
	Name *string  `json:"name,omitempty"`
	Lat  *float64 `json:"lat,omitempty"`
	Lon  *float64 `json:"lon,omitempty"`
	Kbps *float64 `json:"kbps,omitempty"`
	// BudgetBytes and DailyBytes are as in a Producer, so zero asks for the default.
	BudgetBytes *int64 `json:"budget_bytes,omitempty"`
	DailyBytes  *int64 `json:"daily_bytes,omitempty"`
	By          string `json:"by,omitempty"`
	Note        string `json:"note,omitempty"`
}

// Uplink checks the amendment, and returns the link that it leaves a cloudlet with. A declared
// budget stays. One that followed from the old rate follows from the new.
func (a Amendment) Uplink(was config.Enrolled, epoch time.Duration) (config.Uplink, error) {
	p := Producer{
		ID: was.ID, Name: *cmp.Or(a.Name, new("")), Lat: *cmp.Or(a.Lat, new(0.0)), Lon: *cmp.Or(a.Lon, new(0.0)),
		Kbps: *cmp.Or(a.Kbps, &was.Kbps), BudgetBytes: *cmp.Or(a.BudgetBytes, new(int64(0))), DailyBytes: *cmp.Or(a.DailyBytes, &was.DailyBytes),
	}
	if (a.Lat != nil || a.Lon != nil) && !p.HasSite() {
		return config.Uplink{}, errors.New(`give both "lat" and "lon", and not both as 0`)
	}
	if err := cmp.Or(p.Validate(), p.SetSite(a.Lat, a.Lon)); err != nil {
		return config.Uplink{}, err
	}
	u := p.Uplink(epoch)
	if wasDeclared := was.BudgetBytes != (Producer{Kbps: was.Kbps}).Budget(epoch); a.BudgetBytes == nil && wasDeclared {
		u.BudgetBytes = was.BudgetBytes
	}
	if u.Terminal = was.Terminal; u.Terminal.ID != "" {
		u.Kbps = min(u.Kbps, u.Terminal.Kbps)
	}
	if u == was.Uplink {
		return u, nil
	}
	return u, p.CheckUplink(u, epoch)
}

// SetSite takes "lat" and "lon" as they were written, since one that is left out is not on the equator.
func (p *Producer) SetSite(lat, lon *float64) error {
	p.Lat, p.Lon = *cmp.Or(lat, new(0.0)), *cmp.Or(lon, new(0.0))
	if (lat == nil) != (lon == nil) && p.HasSite() && geo.OnEarth(p.Lat, p.Lon) {
		return errors.New(`only one of "lat" and "lon" is given; give both, or neither if the site is unknown`)
	}
	return nil
}

// HasSite is false at 0, 0, which stands for an unknown site.
func (p Producer) HasSite() bool { return p.Lat != 0 || p.Lon != 0 }

// Validate reports the first field that is wrong.
func (p Producer) Validate() error {
	switch {
	case !safeID.MatchString(p.ID):
		return errors.New(`"id" must be 1 to 64 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit`)
	case !isName(p.Name):
		return fmt.Errorf(`"name" must be one line of at most %d characters`, maxName)
	case !geo.OnEarth(p.Lat, p.Lon):
		return fmt.Errorf(`the site %g, %g is not on earth; "lat" must be within ±90 and "lon" within ±180`, p.Lat, p.Lon)
	case p.Kbps <= 0 || p.Kbps > maxKbps:
		return fmt.Errorf(`"kbps" is %g; give the link's rate, above 0 and at most %.0f`, p.Kbps, maxKbps)
	case p.BudgetBytes != 0 && p.BudgetBytes < MinBudgetBytes:
		return fmt.Errorf(`"budget_bytes" is %d; give at least %d, or leave it out for 80%% of what the link carries`, p.BudgetBytes, MinBudgetBytes)
	case p.DailyBytes != 0 && p.DailyBytes < config.MinDailyBytes:
		return fmt.Errorf(`"daily_bytes" is %d; give at least %d, or leave it out for no daily cap`, p.DailyBytes, config.MinDailyBytes)
	case p.RTTMs < 0:
		return fmt.Errorf(`"rtt_ms" is %g; it cannot be negative`, p.RTTMs)
	case p.QueueBytes < 0:
		return fmt.Errorf(`"queue_bytes" is %d; it cannot be negative`, p.QueueBytes)
	case p.Loss < 0 || p.Loss > 1:
		return fmt.Errorf(`"loss" is %g; give a fraction from 0 to 1, such as 0.02 for 2%%`, p.Loss)
	}
	return nil
}

func isName(name string) bool {
	return utf8.ValidString(name) && utf8.RuneCountInString(name) <= maxName && !strings.ContainsFunc(name, unicode.IsControl)
}

// Budget returns the IP bytes that the link may carry in one epoch, each way:
// the declared budget, or else 80% of what the link's rate carries.
func (p Producer) Budget(epoch time.Duration) int64 {
	if p.BudgetBytes != 0 {
		return p.BudgetBytes
	}
	const bytesPerKbit = 1000 / 8
	return int64(p.Kbps * (bytesPerKbit * defaultBudgetShare) * epoch.Seconds())
}

// Uplink returns the link as the nodes' settings declare it.
func (p Producer) Uplink(epoch time.Duration) config.Uplink {
	return config.Uplink{Kbps: p.Kbps, BudgetBytes: p.Budget(epoch), DailyBytes: p.DailyBytes}
}

// CheckBudget refuses a budget that could never carry a ranking. One below
// MinBudgetBytes passes only as the default of a short epoch.
func (p Producer) CheckBudget(bytes int64, epoch time.Duration) error {
	p.BudgetBytes = 0
	if bytes < max(config.MinBytes, min(MinBudgetBytes, p.Budget(epoch))) {
		return fmt.Errorf(`the budget of %s is %d bytes an epoch, too few for a handshake and a ranking; set "budget_bytes" to %d or more`, p.ID, bytes, MinBudgetBytes)
	}
	return nil
}
