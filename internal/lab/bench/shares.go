package bench

import "fmt"

// use is how a process spent some time, in milliseconds. Running includes the wait for a core.
type use struct{ span, cpu, running, disk, lineIn, lineOut float64 }

// add takes in what was sampled between two times.
func (u *use) add(samples []activity, from, to int64) {
	u.span += float64(to - from)
	for _, a := range samples {
		overlap := float64(min(a.To, to) - max(a.From, from))
		if overlap <= 0 {
			continue
		}
		u.cpu += float64(a.CPU) / 1000 * overlap / float64(a.To-a.From)
		for sum, during := range map[*float64]bool{&u.running: a.Running, &u.disk: a.Disk, &u.lineIn: a.LineIn, &u.lineOut: a.LineOut} {
			if during {
				*sum += overlap
			}
		}
	}
}

// shares says what the cloudlets did until 90% of the pushes had arrived, and what the leader did in each phase.
func (t *epochTrace) shares() (lines []string) {
	most := t.push.by(90)
	var sampled use
	var atHome, distance, sending, done float64
	for id, cut := range t.cut {
		arrived := min(t.push[id], most)
		left := min(cut, arrived)
		flown := min(t.oneWay(id), arrived-left)
		atHome, distance, sending, done = atHome+float64(left), distance+float64(flown), sending+float64(arrived-left-flown), done+float64(most-arrived)
		if h := t.cloudlets[id]; len(h.Cloudlet.Activity) > 0 {
			end := t.end - t.behind[h.folder]
			sampled.add(h.Cloudlet.Activity, end, end+most)
		}
	}
	percent := func(part, whole float64) string { return fmt.Sprintf("%.1f%%", 100*part/whole) }
	all := atHome + distance + sending + done
	lines = append(lines, fmt.Sprintf("  cloudlets until %d: before sending %s, distance %s, sending or held up on the way %s, waiting for the others %s; sampled: computing %s, runnable %s, disk %s",
		most, percent(atHome, all), percent(distance, all), percent(sending, all), percent(done, all),
		percent(sampled.cpu, sampled.span), percent(sampled.running, sampled.span), percent(sampled.disk, sampled.span)))

	times := []int64{0, most, t.push.by(100), t.step.Computed - t.end, t.step.Committed - t.end}
	for i, until := range []string{"90% of the pushes", "the last push", "the ranking", "the commit"} {
		var u use
		if u.add(t.leader.Hub.Activity, t.end+times[i], t.end+times[i+1]); u.span > 0 {
			lines = append(lines, fmt.Sprintf("  leader until %s, %.0f ms: %.0f CPU-ms, runnable %s, disk %s, line in %s, line out %s",
				until, u.span, u.cpu, percent(u.running, u.span), percent(u.disk, u.span), percent(u.lineIn, u.span), percent(u.lineOut, u.span)))
		}
	}
	return lines
}
