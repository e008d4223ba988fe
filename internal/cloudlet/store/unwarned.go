package store

import "crest/internal/model/operation"

// CameBeforeTheDrill reports whether a drill runs, and a sender wrote here before the form said "exercise". A copy is left to its own cloudlet.
func (s *Store) CameBeforeTheDrill(saved *Saved) bool {
	running := s.scope()
	isOwn := saved.Seq != 0 && !saved.Report.CarriedTo(s.Producer())
	return running.known.Running().Drill && running.Operation != 0 && isOwn && running.isUnwarned(s.Producer(), saved)
}

// isUnwarned is for the scope of a drill.
func (s scope) isUnwarned(producer string, saved *Saved) bool {
	return s.Missed(saved.Seq) || s.known.WasRealBefore(s.known.Running().ID, operation.Message{Home: producer, Received: saved.Received})
}
