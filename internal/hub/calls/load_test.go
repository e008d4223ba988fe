package calls

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/call"
)

// BenchmarkOneMore gives the cost of one more message of a flood or a crowd that has 20,000, and of closing them all.
func BenchmarkOneMore(b *testing.B) {
	const already, perEntry = 20_000, 20
	for name, next := range map[string]func(d *desk) call.Call{
		"flood": func(d *desk) call.Call {
			return d.from("flooder", int64(d.seq)*100%2_000_000, func(c *call.Call) { c.Flood, c.Text = true, fmt.Sprint("help ", c.Seq) })
		},
		"crowd": func(d *desk) call.Call {
			return d.from(fmt.Sprint("onlooker-", d.seq), 0, func(c *call.Call) {
				c.Crowd, c.Event, c.Name, c.Text = true, 7, "school", fmt.Sprint("help ", c.Seq%3000)
			})
		},
	} {
		b.Run(name, func(b *testing.B) {
			d := openDesk(b, b.TempDir(), b.TempDir())
			defer d.stop()
			deliver := func(calls int) {
				var batch []call.Call
				for range calls {
					batch = append(batch, next(d))
				}
				d.deliver(batch...)
				must(d.CatchUp(b.Context(), time.Hour))
			}
			for d.seq < already {
				deliver(callsPerEntry)
			}
			for b.Loop() {
				deliver(perEntry)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*perEntry), "µs/message")
			began := time.Now()
			check(d.rule(1, call.Decision{State: call.Closed, Sender: true}))
			b.ReportMetric(time.Since(began).Seconds(), "s-to-close")
		})
	}
}
