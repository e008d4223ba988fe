package calls

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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

var journalFile = flag.String("journal", "", "what alarm.TestAWorkloadsCallsArriveInTime has written to its -traffic-journal")

// BenchmarkAJournal takes a workload's journal through a ledger and an index, in full entries, once for each iteration. Each time has new senders.
func BenchmarkAJournal(b *testing.B) {
	if *journalFile == "" {
		b.Fatal("give a -journal")
	}
	messages, dirs := 0, [2]string{b.TempDir(), b.TempDir()}
	var rounds [][]*call.Entry
	for round := range b.N {
		var entries []*call.Entry
		must(json.Unmarshal(check(os.ReadFile(*journalFile)), &entries))
		full, calls := []*call.Entry{}, callsPerEntry
		for _, e := range entries {
			for _, delivery := range e.Deliveries {
				if calls >= callsPerEntry {
					full, calls = append(full, &call.Entry{At: e.At}), 0
				}
				last := full[len(full)-1]
				last.Deliveries, calls, messages = append(last.Deliveries, renamed(delivery, round)), calls+len(delivery.Calls), messages+len(delivery.Calls)
			}
		}
		rounds = append(rounds, full)
	}
	d := openDesk(b, dirs[0], dirs[1])
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime()
	for _, e := range slices.Concat(rounds...) {
		check(d.book.AddCalls(e))
	}
	must(d.CatchUp(b.Context(), time.Hour))
	b.StopTimer()
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(messages), "CPU-µs/message")
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(messages), "µs/message")
	b.ReportMetric(float64(messages)/float64(b.N), "messages/op")
	d.stop()
	var size int64
	for _, path := range check(filepath.Glob(filepath.Join(dirs[1], indexName, "*"))) {
		size += check(os.Stat(path)).Size()
	}
	b.ReportMetric(float64(size)/float64(messages), "disk-B/message")
}

// renamed gives a delivery the cloudlet and the senders of some round.
func renamed(d call.Delivery, round int) call.Delivery {
	d.Producer += fmt.Sprint("-", round)
	for i := range d.Calls {
		c := &d.Calls[i]
		if c.Origin.Producer = d.Producer; c.Sender() != "" {
			c.Reporter += fmt.Sprint("-", round)
		}
		c.Key, c.Corrects, c.Ends = call.KeyOf(c.Origin), 0, nil
	}
	for i := range d.Stubs {
		d.Stubs[i].Origin.Producer, d.Stubs[i].Sender = d.Producer, d.Stubs[i].Sender^uint64(round)<<20
	}
	return d
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
