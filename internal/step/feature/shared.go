package feature

import "crest/internal/model/rules"

// ExtractorOf returns the one Extractor of a vocabulary.
var ExtractorOf = rules.Derive(NewExtractor)
