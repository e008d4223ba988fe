package store

// Spare returns how many bytes may be written without taking any from reports: the free space, if that is ample.
func (s *Store) Spare() int64 {
	if free, state := s.Space(); state == "ok" {
		return free
	}
	return 0
}
