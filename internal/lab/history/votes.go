package history

// sum is an event's part in a ranking, by the contract.
type sum struct {
	score                uint64
	reporters, cloudlets int
}

// total is what the receipts say of an event.
type total struct {
	// open leaves out the earlier reporters, whose reports a ruling has closed.
	open              sum
	earlier, disputed int
	// fresh also leaves out those whose closed reports have since left the window.
	fresh sum
	// members are the reports behind open, and closed those of the earlier reporters.
	members, closed []member
}

// newestAt returns the seq of a report's last version up to a producer's cut.
func (s saved) newestAt(seq uint64, p Producer) uint64 {
	if 0 < s.replacedBy && s.replacedBy <= p.Cut {
		return s.replacedBy
	}
	return seq
}

// count adds one cloudlet's votes to the totals, which are by each event's first
// scene. It returns false if a report in the window is unknown.
//
// A denial ends its sender's earlier reports of the scene that it names, and not of another that is merged with that.
func (j *judge) count(f effects, totals map[int]*total, p Producer, l *log, closedAt map[int]uint64) bool {
	type voter struct {
		scene int
		// A report without a reporter is its own.
		reporter, report string
	}
	type denial struct {
		voter
		named int
	}
	// newest is the value of each voter's newest report of trouble that stands, or zero if they have none.
	newest, closed, denied := map[voter]uint64{}, map[voter]bool{}, map[denial]bool{}
	// told holds each voter's reports of trouble, and members those that they have not denied.
	told, members := map[voter][]member{}, map[voter][]member{}
	for seq := p.Cut; p.value(seq) > 0; seq-- {
		s, known := l.saved[seq]
		if !known || s.mayFollow {
			return false
		}
		v := voter{scene: f.group(f.partOf(s.Report))[0], reporter: s.Reporter}
		if s.Reporter == "" {
			v.report = s.ID
		}
		if f.muted[s.Reporter] || s.follows != 0 || !s.standsAt(p, f.carried) {
			continue
		}
		stands, own := s.aged(p.value(seq), f.carried), denial{v, s.Scene}
		denied[own] = denied[own] || s.Denies
		if denied[own] {
			stands = 0
		}
		if !s.Denies {
			m := member{p.ID, s.newestAt(seq, p), s.Report}
			if told[v] = append(told[v], m); stands != 0 {
				members[v] = append(members[v], m)
			}
		}
		newest[v], closed[v] = max(newest[v], stands), closed[v] || seq <= closedAt[v.scene] && !s.Denies
	}
	present, earlier := map[int]bool{}, map[voter]bool{}
	for scene, ruling := range f.closed {
		faded := j.fadedAt(ruling, p.ID)
		for seq, s := range l.saved {
			if seq > faded && s.Reporter != "" && !s.Denies && f.group(f.partOf(s.Report))[0] == scene && j.mayHaveClosed(ruling, s.Report) {
				earlier[voter{scene: scene, reporter: s.Reporter}] = true
			}
		}
	}
	for v, value := range newest {
		if totals[v.scene] == nil {
			totals[v.scene] = &total{}
		}
		if closed[v] {
			totals[v.scene].closed = append(totals[v.scene].closed, told[v]...)
		}
		switch t := totals[v.scene]; {
		case value == 0:
			t.disputed++
		case closed[v]:
			t.earlier++
		default:
			t.open.score += value
			t.open.reporters++
			t.members = append(t.members, members[v]...)
			if present[v.scene] = true; !earlier[v] {
				t.fresh.score += value
				t.fresh.reporters++
			}
		}
	}
	for scene := range present {
		totals[scene].open.cloudlets++
	}
	return true
}
