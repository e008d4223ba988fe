package ledger

// Gap is a volume of which a hub has no sound file.
type Gap struct {
	End Point `json:"end"`
	// Damaged means that the hub has a file, of which a backup saves what can be read.
	Damaged bool `json:"damaged,omitempty"`
}

// Gaps lists them, the oldest first. It looks for every file, but reads none.
func (l *Ledger) Gaps() (gaps []Gap) {
	s, lacking := l.disk.shelf, map[int]bool{}
	volumes := s.list()
	for _, i := range s.lacks() {
		lacking[i] = true
	}
	for i, v := range volumes {
		if lacking[i] || !s.folder.Has(v.File) {
			_, absent := s.folder.FS.Stat(s.folder.Path(v.File))
			gaps = append(gaps, Gap{End: v.End, Damaged: absent == nil})
		}
	}
	return gaps
}
