package central

// NotCountedSince returns how many reports each of the last ranking's events has, by its ID, that are up to one of
// some cuts, by producer, and that no earlier ranking after a given step has counted.
func (f *Fold) NotCountedSince(step uint64, cuts map[string]uint64) map[string]uint64 {
	last, events := f.unlabelled, map[string]uint64{}
	for i, members := range last.members {
		producer := last.record.Producers[i]
		labels := f.labelsOf(producer).bySeq
		for _, m := range members {
			id := last.scheme.Events[m.Event].ID
			countedSince := m.Seq < uint64(len(labels)) && uint64(labels[m.Seq].step) > step
			if m.Seq <= cuts[producer.ID] && !countedSince && last.snapshot.Plan.Scores[id] > 0 {
				events[id.String()]++
			}
		}
	}
	return events
}
