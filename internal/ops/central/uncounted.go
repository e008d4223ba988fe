package central

// NotCountedSince returns the IDs of the last ranking's events that have a report up to one of
// some cuts, by producer, which no earlier ranking after a given step has counted.
func (f *Fold) NotCountedSince(step uint64, cuts map[string]uint64) map[string]bool {
	last, events := f.unlabelled, map[string]bool{}
	for i, members := range last.members {
		producer := last.record.Producers[i]
		labels := f.labelsOf(producer).bySeq
		for _, m := range members {
			id := last.scheme.Events[m.Event].ID
			countedSince := m.Seq < uint64(len(labels)) && uint64(labels[m.Seq].step) > step
			if m.Seq <= cuts[producer.ID] && !countedSince && last.snapshot.Plan.Scores[id] > 0 {
				events[id.String()] = true
			}
		}
	}
	return events
}
