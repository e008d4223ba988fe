package rival

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strconv"
	"text/tabwriter"
	"time"
)

// Comparison is the outcome of Compare under one condition.
type Comparison struct {
	Condition Condition
	Cloudlets int
	// The last Measured of the Epochs were ranked by every method and give the
	// figures, and Replays were timed.
	Epochs, Measured, Replays int
	// Checked counts the rankings that equalled the centralized computation.
	Checked int
	Rows    []Row
}

// Row is one method over one transport.
type Row struct {
	Method string
	// Redundant says that the lane sent small urgent messages under an erasure code.
	Redundant bool

	// Delay runs from the epoch's end until the hub has all that it needs. Least
	// is a rival's median over a perfect transport, without loss.
	Delay Spread
	Least time.Duration
	// Payload is the messages' mean. IP adds headers, spare pieces, resends, acknowledgements
	// and keep-alives.
	Payload float64
	IP      Bytes
	// Scores is the mean payload without evidence, catalog and quiet cloudlets' results.
	Scores float64
	// Rounds after the cut, and partial scores Pulled by name, are means per epoch.
	Rounds, Pulled float64
}

// Spread holds each percentile of some delays.
type Spread [worst + 1]time.Duration

const median, p99, worst = 50, 99, 100

// Bytes are per link per epoch, both ways.
type Bytes struct{ Mean, Busiest float64 }

// Name returns the start of the row's name=value lines.
func (r Row) Name() string {
	if r.Redundant {
		return r.Method
	}
	return r.Method + "_once"
}

type figure struct {
	name, heading string
	value         float64
	decimals      int
}

func (f figure) String() string { return strconv.FormatFloat(f.value, 'f', f.decimals, 64) }

func (r Row) figures() []figure {
	return []figure{
		{"delay_median_s", "median s", r.Delay[median].Seconds(), 2},
		{"delay_p99_s", "p99 s", r.Delay[p99].Seconds(), 2},
		{"delay_worst_s", "worst s", r.Delay[worst].Seconds(), 2},
		{"delay_least_s", "least s", cmp.Or(r.Least.Seconds(), math.NaN()), 2},
		{"scores_mean", "scores B", r.Scores, 0},
		{"payload_mean", "payload B", r.Payload, 0},
		{"ip_mean", "IP B", r.IP.Mean, 0},
		{"ip_busiest", "busiest", r.IP.Busiest, 0},
		{"rounds", "rounds", r.Rounds, 2},
		{"pulled", "pulled", r.Pulled, 0},
	}
}

// String returns a table, and then the same figures as name=value lines.
func (c Comparison) String() string {
	var out, lines bytes.Buffer
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "method\t")
	for _, f := range (Row{}).figures() {
		fmt.Fprintf(table, "%s\t", f.heading)
	}
	for _, row := range c.Rows {
		fmt.Fprintf(table, "\n%s\t", row.Name())
		for _, f := range row.figures() {
			fmt.Fprintf(table, "%s\t", f)
			fmt.Fprintf(&lines, "%s_%s=%s\n", row.Name(), f.name, f)
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // a buffer does not fail
	return fmt.Sprintf("At %v:\n%s\n%scloudlets=%d\nepochs=%d\nepochs_measured=%d\nepochs_replayed=%d\nrankings_checked=%d\n",
		c.Condition, &out, &lines, c.Cloudlets, c.Epochs, c.Measured, c.Replays, c.Checked)
}

// Percentiles returns the delays as rows of a table, with a column for each
// method under each condition. The headings are those that crest-bench plot takes.
func Percentiles(comparisons []Comparison) [][]string {
	table := [][]string{{"Percentile"}}
	for percent := range len(Spread{}) {
		table = append(table, []string{strconv.Itoa(percent)})
	}
	for _, c := range comparisons {
		for _, row := range c.Rows {
			table[0] = append(table[0], fmt.Sprintf("Delay at %v (s): %s", c.Condition, row.Name()))
			for percent, delay := range row.Delay {
				table[1+percent] = append(table[1+percent], figure{value: delay.Seconds(), decimals: 2}.String())
			}
		}
	}
	return table
}
