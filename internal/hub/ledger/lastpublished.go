package ledger

// LastPublished names the ranking that LastRanking returns. It does not read the disk.
func (l *Ledger) LastPublished(event string) (_ Published, wasRanked bool) {
	index := l.view().incidents.book.LastRanked(event)
	if published := l.view().published; index > 0 && index <= uint64(len(published)) {
		return published[index-1].Published, true
	}
	return Published{}, false
}
